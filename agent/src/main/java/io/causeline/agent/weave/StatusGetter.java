package io.causeline.agent.weave;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.FieldNode;

/**
 * A substream's two ends meet in its field {@code status}. Scala 2 reads that through a getter,
 * which has a hook. This gives a class of Scala 3's the getter, and makes its reads use it.
 */
final class StatusGetter extends ClassVisitor {
  private static final String FIELD = "$$status";

  private String owner = "";
  private @Nullable FieldNode lacksGetter;

  StatusGetter(ClassVisitor next) {
    super(Opcodes.ASM9, next);
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    owner = name;
    super.visit(version, access, name, signature, parent, interfaces);
  }

  @Override
  public FieldVisitor visitField(
      int access, String name, String descriptor, String signature, Object value) {
    if (name.endsWith(FIELD) && (access & Opcodes.ACC_PUBLIC) != 0) {
      lacksGetter = new FieldNode(access, name, descriptor, null, null);
    }
    return super.visitField(access, name, descriptor, signature, value);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String method, String descriptor, String signature, String[] exceptions) {
    return new MethodVisitor(
        Opcodes.ASM9, super.visitMethod(access, method, descriptor, signature, exceptions)) {
      @Override
      public void visitFieldInsn(int opcode, String holder, String name, String type) {
        if (opcode == Opcodes.GETFIELD && name.endsWith(FIELD) && !name.equals(method)) {
          super.visitMethodInsn(Opcodes.INVOKEVIRTUAL, holder, name, "()" + type, false);
        } else {
          super.visitFieldInsn(opcode, holder, name, type);
        }
      }
    };
  }

  @Override
  public void visitEnd() {
    if (lacksGetter != null) {
      String name = lacksGetter.name;
      String type = lacksGetter.desc;
      MethodVisitor code = super.visitMethod(Opcodes.ACC_PUBLIC, name, "()" + type, null, null);
      code.visitCode();
      code.visitVarInsn(Opcodes.ALOAD, 0);
      code.visitFieldInsn(Opcodes.GETFIELD, owner, name, type);
      code.visitInsn(Opcodes.ARETURN);
      code.visitMaxs(1, 1);
      code.visitEnd();
    }
    super.visitEnd();
  }
}
