package io.causeline.agent.trace;

import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Makes objects of some interfaces, as {@link java.lang.reflect.Proxy} does. But that changes the
 * checked exceptions which Scala throws freely, and a supervisor then does not know them.
 */
public final class StandIns extends ClassLoader {
  private static final String CONSTRUCTOR = "<init>";
  private static final Type STAND_IN = Type.getObjectType("io/causeline/agent/StandIn");
  private static final Type HANDLER = Type.getType(InvocationHandler.class);
  private static final Type METHODS = Type.getType(Method[].class);
  private static final String INVOKE =
      "(Ljava/lang/Object;Ljava/lang/reflect/Method;[Ljava/lang/Object;)Ljava/lang/Object;";

  private final Method[] methods;
  private final Constructor<?> constructor;

  /** The first interface's loader must see them all. */
  public StandIns(Class<?>... interfaces) {
    super(interfaces[0].getClassLoader());
    methods = methodsOf(interfaces);
    byte[] file = write(interfaces, methods);
    constructor = defineClass(null, file, 0, file.length).getConstructors()[0];
  }

  public Object make(InvocationHandler handler) {
    try {
      return constructor.newInstance(handler, methods);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a stand-in", e);
    }
  }

  private static Method[] methodsOf(Class<?>[] interfaces) {
    List<Class<?>> types = new ArrayList<>(List.of(interfaces));
    types.add(Object.class);
    Map<String, Method> bySignature = new LinkedHashMap<>();
    for (Class<?> type : types) {
      for (Method method : type.getMethods()) {
        if ((method.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0) {
          bySignature.putIfAbsent(method.getName() + Type.getMethodDescriptor(method), method);
        }
      }
    }
    return bySignature.values().toArray(new Method[0]);
  }

  private static byte[] write(Class<?>[] interfaces, Method[] methods) {
    String object = OBJECT_TYPE.getInternalName();
    String[] names = List.of(interfaces).stream().map(Type::getInternalName).toArray(String[]::new);
    ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, STAND_IN.getInternalName(), null, object, names);
    type.visitField(Opcodes.ACC_FINAL, "handler", HANDLER.getDescriptor(), null, null);
    type.visitField(Opcodes.ACC_FINAL, "methods", METHODS.getDescriptor(), null, null);

    GeneratorAdapter code =
        begin(type, CONSTRUCTOR, Type.getMethodDescriptor(Type.VOID_TYPE, HANDLER, METHODS));
    code.loadThis();
    code.visitMethodInsn(Opcodes.INVOKESPECIAL, object, CONSTRUCTOR, "()V", false);
    code.loadThis();
    code.loadArg(0);
    code.putField(STAND_IN, "handler", HANDLER);
    code.loadThis();
    code.loadArg(1);
    code.putField(STAND_IN, "methods", METHODS);
    code.returnValue();
    code.endMethod();

    for (int at = 0; at < methods.length; at++) {
      code = begin(type, methods[at].getName(), Type.getMethodDescriptor(methods[at]));
      code.loadThis();
      code.getField(STAND_IN, "handler", HANDLER);
      code.loadThis();
      code.loadThis();
      code.getField(STAND_IN, "methods", METHODS);
      code.push(at);
      code.arrayLoad(OBJECT_TYPE);
      code.loadArgArray();
      code.visitMethodInsn(
          Opcodes.INVOKEINTERFACE, HANDLER.getInternalName(), "invoke", INVOKE, true);
      code.unbox(Type.getReturnType(methods[at]));
      code.returnValue();
      code.endMethod();
    }
    return type.toByteArray();
  }

  private static GeneratorAdapter begin(ClassWriter type, String name, String descriptor) {
    var method = type.visitMethod(Opcodes.ACC_PUBLIC, name, descriptor, null, null);
    return new GeneratorAdapter(method, Opcodes.ACC_PUBLIC, name, descriptor);
  }
}
