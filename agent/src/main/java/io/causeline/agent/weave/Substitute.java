package io.causeline.agent.weave;

import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;
import net.bytebuddy.matcher.ElementMatchers;
import net.bytebuddy.pool.TypePool;

/** Makes a class construct a subclass wherever it constructs a given class. */
final class Substitute implements AsmVisitorWrapper.ForDeclaredMethods.MethodVisitorWrapper {
  private final String original;
  private final String subclass;

  private Substitute(Class<?> subclass) {
    this.original = Type.getInternalName(subclass.getSuperclass());
    this.subclass = Type.getInternalName(subclass);
  }

  static DynamicType.Builder<?> in(DynamicType.Builder<?> type, Class<?> subclass) {
    return type.visit(
        new AsmVisitorWrapper.ForDeclaredMethods()
            .invokable(ElementMatchers.any(), new Substitute(subclass)));
  }

  @Override
  public MethodVisitor wrap(
      TypeDescription type,
      MethodDescription method,
      MethodVisitor code,
      Implementation.Context context,
      TypePool pool,
      int writerFlags,
      int readerFlags) {
    return new MethodVisitor(Opcodes.ASM9, code) {
      @Override
      public void visitTypeInsn(int opcode, String name) {
        boolean made = opcode == Opcodes.NEW && name.equals(original);
        super.visitTypeInsn(opcode, made ? subclass : name);
      }

      @Override
      public void visitMethodInsn(
          int opcode, String owner, String name, String descriptor, boolean onInterface) {
        boolean made = name.equals(Hook.CONSTRUCTOR) && owner.equals(original);
        super.visitMethodInsn(opcode, made ? subclass : owner, name, descriptor, onInterface);
      }
    };
  }
}
