package testapp;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Makes subclasses at run time, as containers do for their interceptors. */
final class Subclasses {
  private Subclasses() {}

  /** Returns the one constructor of a subclass whose name is its parent's and this suffix. */
  static Constructor<?> of(Class<?> parent, String suffix) throws IllegalAccessException {
    String name = Type.getInternalName(parent);
    ClassWriter made = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    made.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name + suffix, null, name, null);
    Method inherited = Method.getMethod(parent.getConstructors()[0]);
    var code = new GeneratorAdapter(Opcodes.ACC_PUBLIC, inherited, null, null, made);
    code.loadThis();
    code.loadArgs();
    code.invokeConstructor(Type.getType(parent), inherited);
    code.returnValue();
    code.endMethod();
    return MethodHandles.lookup().defineClass(made.toByteArray()).getConstructors()[0];
  }
}
