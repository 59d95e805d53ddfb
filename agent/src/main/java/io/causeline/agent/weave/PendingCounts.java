package io.causeline.agent.weave;

import io.causeline.agent.trace.tasks.Parts;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Shows {@link Parts} each read of a {@code CountedCompleter}'s count. No method that could be
 * hooked lies between that read and a subclass's {@code onCompletion}.
 */
final class PendingCounts extends MethodVisitor {
  static final String OWNER = "java/util/concurrent/CountedCompleter";

  PendingCounts(MethodVisitor out) {
    super(Opcodes.ASM9, out);
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
    if (opcode != Opcodes.GETFIELD || !name.equals("pending")) {
      super.visitFieldInsn(opcode, owner, name, descriptor);
      return;
    }
    super.visitInsn(Opcodes.DUP);
    super.visitFieldInsn(opcode, owner, name, descriptor);
    String parts = Type.getInternalName(Parts.class);
    super.visitMethodInsn(Opcodes.INVOKESTATIC, parts, "counted", "(Ljava/lang/Object;I)I", false);
  }
}
