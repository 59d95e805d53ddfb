package io.causeline.agent.weave;

import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import io.causeline.recorder.base.Privileged;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Wraps the application's Scala functions, whose interface the agent's class loader cannot see. */
public final class ScalaFunctions extends ClassLoader {
  private static final Type FUNCTION = Type.getObjectType("scala/Function1");
  private static final String WRAPPER = "io/causeline/wrapped/Function";
  private static final String FIELD = "inner";

  private ScalaFunctions(ClassLoader scalas) {
    super(scalas);
  }

  /**
   * The same function with a hook on its {@code apply}. A {@link java.lang.reflect.Proxy} would
   * change the checked exceptions that Scala throws freely.
   */
  public static Object advised(Object function, Class<?> hook) throws ReflectiveOperationException {
    ClassLoader loader = function.getClass().getClassLoader();
    Class<?> type = Class.forName(FUNCTION.getClassName(), false, loader);
    byte[] woven = new ClassWeaver(plainWrapper(), List.of(), List.of(new Site(0, hook))).weave();
    Class<?> wrapper =
        Privileged.get(() -> new ScalaFunctions(type.getClassLoader()))
            .defineClass(null, woven, 0, woven.length);
    Object wrapped = wrapper.getConstructor().newInstance();
    wrapper.getField(FIELD).set(wrapped, function);
    return wrapped;
  }

  private static byte[] plainWrapper() {
    String object = OBJECT_TYPE.getInternalName();
    ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    String[] interfaces = {FUNCTION.getInternalName()};
    type.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, WRAPPER, null, object, interfaces);
    type.visitField(Opcodes.ACC_PUBLIC, FIELD, FUNCTION.getDescriptor(), null, null);

    Bytecode code =
        new Bytecode(type.visitMethod(Opcodes.ACC_PUBLIC, Hook.CONSTRUCTOR, "()V", null, null));
    code.load(0, OBJECT_TYPE);
    code.invokespecial(object, Hook.CONSTRUCTOR, "()V", false);
    code.areturn(Type.VOID_TYPE);
    code.visitMaxs(0, 0);

    String apply = Type.getMethodDescriptor(OBJECT_TYPE, OBJECT_TYPE);
    code = new Bytecode(type.visitMethod(Opcodes.ACC_PUBLIC, "apply", apply, null, null));
    code.load(0, OBJECT_TYPE);
    code.getfield(WRAPPER, FIELD, FUNCTION.getDescriptor());
    code.load(1, OBJECT_TYPE);
    code.invokeinterface(FUNCTION.getInternalName(), "apply", apply);
    code.areturn(OBJECT_TYPE);
    code.visitMaxs(0, 0);
    return type.toByteArray();
  }
}
