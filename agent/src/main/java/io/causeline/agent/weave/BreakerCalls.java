package io.causeline.agent.weave;

import io.causeline.agent.trace.tasks.Breaker;
import java.util.Map;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Leads a circuit breaker's atomic steps through {@link Breaker}, which must see who wins each. */
final class BreakerCalls extends MethodVisitor {
  private static final Map<String, String> STATIC_FORMS =
      Map.of(
          "incrementAndGet()I", "(Ljava/util/concurrent/atomic/AtomicInteger;)I",
          "compareAndSet(ZZ)Z", "(Ljava/util/concurrent/atomic/AtomicBoolean;ZZ)Z");

  BreakerCalls(MethodVisitor code) {
    super(Opcodes.ASM9, code);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean onInterface) {
    String form = STATIC_FORMS.get(name + descriptor);
    if (form == null) {
      super.visitMethodInsn(opcode, owner, name, descriptor, onInterface);
    } else {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(Breaker.class), name, form, false);
    }
  }
}
