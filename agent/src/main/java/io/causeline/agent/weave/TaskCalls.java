package io.causeline.agent.weave;

import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.tasks.TaskLoop;
import java.lang.instrument.Instrumentation;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Makes each call of {@code Runnable.run} tell {@link TaskLoop}, in the code that is on no list. It
 * adds no field, method or branch. A class that it cannot read loads unchanged.
 */
public final class TaskCalls extends Transformer {
  private static final String RUNNABLE = "java/lang/Runnable";

  private TaskCalls() {}

  /** See {@link SendingCalls#install}. */
  public static void install(Instrumentation instrumentation) {
    instrumentation.addTransformer(new TaskCalls(), true);
  }

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    String dotted = name.replace('/', '.');
    if (loader == null || (Libraries.isListed(dotted) && !Libraries.hasOwnPools(dotted))) {
      return null;
    }
    return CallMarks.weave(bytes, RUNNABLE::equals, Set.of("run()V"), TaskCalls::mark);
  }

  private static void mark(MethodNode method, MethodInsnNode call) {
    InsnList code = new InsnList();
    code.add(
        keepsThis(method) ? new VarInsnNode(Opcodes.ALOAD, 0) : new InsnNode(Opcodes.ACONST_NULL));
    code.add(new LdcInsnNode(TaskLoop.newPlace()));
    String loop = Type.getInternalName(TaskLoop.class);
    code.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC, loop, "beforeRun", "(Ljava/lang/Object;I)V", false));
    method.instructions.insertBefore(call, code);
    method.maxStack += 2;
  }

  /** A tool that shrinks code may give variable 0 up, or use it for something else. */
  private static boolean keepsThis(MethodNode method) {
    boolean keeps = (method.access & Opcodes.ACC_STATIC) == 0 && !method.name.startsWith("<");
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof VarInsnNode access) {
        keeps &= access.var != 0 || access.getOpcode() == Opcodes.ALOAD;
      } else if (step instanceof FrameNode frame) {
        keeps &= !frame.local.isEmpty() && frame.local.get(0) instanceof String;
      }
    }
    return keeps;
  }
}
