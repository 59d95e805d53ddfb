package io.causeline.agent.weave;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes a method construct a subclass wherever it constructs a given class. */
final class Substitute extends MethodVisitor {
  private final String original;
  private final String subclass;

  Substitute(MethodVisitor code, Class<?> subclass) {
    super(Opcodes.ASM9, code);
    this.original = Type.getInternalName(subclass.getSuperclass());
    this.subclass = Type.getInternalName(subclass);
  }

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
}
