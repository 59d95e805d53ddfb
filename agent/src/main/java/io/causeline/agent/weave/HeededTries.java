package io.causeline.agent.weave;

import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.code.TryAnswers;
import io.causeline.agent.trace.code.TryAnswers.Use;
import io.causeline.agent.trace.tasks.Looks;
import java.lang.instrument.Instrumentation;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes each try to complete or cancel a future tell {@link Looks}, if its caller tests, keeps or
 * returns the answer, in the code that is on no list. A hook on the future could not tell whether
 * it does.
 */
public final class HeededTries extends Transformer {
  private static final Set<String> TRIES =
      Set.of(
          "trySuccess(Ljava/lang/Object;)Z",
          "tryFailure(Ljava/lang/Throwable;)Z",
          "tryComplete(Lscala/util/Try;)Z",
          "complete(Ljava/lang/Object;)Z",
          "completeExceptionally(Ljava/lang/Throwable;)Z",
          "set(Ljava/lang/Object;)Z",
          "setException(Ljava/lang/Throwable;)Z",
          "cancel(Z)Z");

  private HeededTries() {}

  /** See {@link SendingCalls#install}. */
  public static void install(Instrumentation instrumentation) {
    instrumentation.addTransformer(new HeededTries(), true);
  }

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    return loader == null || Libraries.isListed(name.replace('/', '.'))
        ? null
        // Any class may be a future's subclass.
        : CallMarks.weave(bytes, owner -> true, TRIES, HeededTries::mark);
  }

  private static void mark(MethodNode method, MethodInsnNode call) {
    Use use = TryAnswers.useOf(method, call);
    if (use != Use.IGNORED && call.getOpcode() != Opcodes.INVOKESTATIC) {
      String argument = call.desc.equals("(Z)Z") ? "Z" : "Ljava/lang/Object;";
      method.instructions.insertBefore(call, new InsnNode(Opcodes.DUP2));
      method.instructions.insert(
          call,
          new MethodInsnNode(
              Opcodes.INVOKESTATIC,
              Type.getInternalName(Looks.class),
              use == Use.RETURNED ? "beforeReturningTry" : "afterTry",
              "(Ljava/lang/Object;" + argument + "Z)Z",
              false));
      method.maxStack += 2;
    }
  }
}
