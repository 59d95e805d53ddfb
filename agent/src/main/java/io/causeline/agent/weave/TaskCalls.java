package io.causeline.agent.weave;

import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.tasks.GivenTask;
import io.causeline.agent.trace.tasks.TaskLoop;
import java.lang.instrument.Instrumentation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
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
 * Makes each call of a task tell {@link TaskLoop}, and each executor that takes one tell {@link
 * GivenTask}, in the code that is on no list. It adds no field, method or branch. A class that it
 * cannot read loads unchanged.
 */
public final class TaskCalls extends Transformer {
  static final List<String> TASKS = List.of("java/lang/Runnable", "java/util/concurrent/Callable");

  private static final Set<String> RUNS = Set.of("run()V", "call()Ljava/lang/Object;");

  // The methods by which the JDK's interfaces for executors take a task.
  private static final Set<String> ONCE = Set.of("execute", "submit", "schedule");
  private static final Set<String> PERIODIC =
      Set.of("scheduleAtFixedRate", "scheduleWithFixedDelay");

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
    byte[] given = markGivings(bytes);
    byte[] run =
        CallMarks.weave(given == null ? bytes : given, TASKS::contains, RUNS, TaskCalls::markRun);
    return run == null ? given : run;
  }

  private static void markRun(MethodNode method, MethodInsnNode call) {
    boolean isRun = call.name.equals("run");
    InsnList code = new InsnList();
    code.add(
        keepsThis(method) ? new VarInsnNode(Opcodes.ALOAD, 0) : new InsnNode(Opcodes.ACONST_NULL));
    if (isRun) {
      code.add(new LdcInsnNode(TaskLoop.newPlace()));
    }
    String task = "L" + call.owner + ";";
    code.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(TaskLoop.class),
            isRun ? "beforeRun" : "beforeCall",
            "(" + task + "Ljava/lang/Object;" + (isRun ? "I)" : ")") + task,
            false));
    method.instructions.insertBefore(call, code);
    method.maxStack += 2;
  }

  /** Null if the class has no method that takes a task as an executor's does. */
  private static byte @Nullable [] markGivings(byte[] bytes) {
    try {
      ClassReader reader = new ClassReader(bytes);
      Givings found = new Givings();
      reader.accept(found, ClassReader.SKIP_CODE | ClassReader.SKIP_DEBUG);
      return found.any ? CallMarks.change(reader, TaskCalls::markGiving) : null;
    } catch (RuntimeException tooNewOrTooLarge) {
      return null;
    }
  }

  private static void markGiving(MethodNode method) {
    if (isGiving(method.access, method.name, method.desc)) {
      InsnList code = new InsnList();
      code.add(new VarInsnNode(Opcodes.ALOAD, 0));
      code.add(new VarInsnNode(Opcodes.ALOAD, 1));
      code.add(new InsnNode(PERIODIC.contains(method.name) ? Opcodes.ICONST_1 : Opcodes.ICONST_0));
      code.add(
          new MethodInsnNode(
              Opcodes.INVOKESTATIC,
              Type.getInternalName(GivenTask.class),
              "give",
              "(Ljava/lang/Object;Ljava/lang/Object;Z)V",
              false));
      method.instructions.insert(code);
      method.maxStack = Math.max(method.maxStack, 3);
    }
  }

  private static boolean isGiving(int access, String name, String descriptor) {
    return (ONCE.contains(name) || PERIODIC.contains(name))
        && (access & (Opcodes.ACC_STATIC | Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE)) == 0
        && (access & Opcodes.ACC_PUBLIC) != 0
        && TASKS.stream().anyMatch(task -> descriptor.startsWith("(L" + task + ";"));
  }

  private static final class Givings extends ClassVisitor {
    boolean any;

    Givings() {
      super(Opcodes.ASM9);
    }

    @Override
    public @Nullable MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] thrown) {
      any |= isGiving(access, name, descriptor);
      return null;
    }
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
