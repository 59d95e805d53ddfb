package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import java.io.IOException;
import java.lang.StackWalker.StackFrame;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What code does with the answer of a try to complete a future. */
public final class TryAnswers {
  /** What becomes of a call's answer. */
  public enum Use {
    IGNORED,
    HEEDED,
    /** It is up to the caller. */
    RETURNED,
    UNKNOWN
  }

  private static final Set<Integer> HEEDS =
      Set.of(
          Opcodes.IFEQ,
          Opcodes.IFNE,
          Opcodes.IF_ICMPEQ,
          Opcodes.IF_ICMPNE,
          Opcodes.IAND,
          Opcodes.IOR,
          Opcodes.IXOR,
          Opcodes.DUP,
          Opcodes.ISTORE,
          Opcodes.BASTORE,
          Opcodes.PUTFIELD,
          Opcodes.PUTSTATIC);

  /** The calls in a class that give a boolean. The agent's own changes keep the lines. */
  private static final ClassFacts<Map<Call, Use>> CALLS = ClassFacts.from(TryAnswers::callsIn);

  private record Call(String caller, int line, String called) {}

  private TryAnswers() {}

  public static Use useOf(MethodNode method, MethodInsnNode call) {
    AbstractInsnNode next = call.getNext();
    for (int jumps = 0;
        next.getOpcode() < 0 || (next.getOpcode() == Opcodes.GOTO && jumps++ < 8); ) {
      next = next instanceof JumpInsnNode jump ? jump.label : next.getNext();
    }
    if (next.getOpcode() == Opcodes.IRETURN) {
      // A callback returns whatever comes last.
      return method.name.matches(".*(lambda\\$|\\$anonfun).*") ? Use.IGNORED : Use.RETURNED;
    }
    return HEEDS.contains(next.getOpcode()) ? Use.HEEDED : Use.IGNORED;
  }

  /** What the callers will do with the answer that the running method is about to return. */
  public static Use ofCallers() {
    return Callers.walk(
        frames -> {
          Iterator<StackFrame> callers =
              frames
                  .dropWhile(it -> it.getClassName().startsWith("io.causeline.agent."))
                  .iterator();
          Use use = Use.RETURNED;
          for (StackFrame called = callers.next(); use == Use.RETURNED && callers.hasNext(); ) {
            StackFrame caller = callers.next();
            use = useIn(caller, called);
            called = caller;
          }
          return use;
        });
  }

  private static Use useIn(StackFrame caller, StackFrame called) {
    Class<?> type = caller.getDeclaringClass();
    if (type.isHidden() || Whose.of(type) == Whose.LISTED) {
      return Use.IGNORED;
    }
    Call call = new Call(caller.getMethodName(), caller.getLineNumber(), called.getMethodName());
    return CALLS.get(type).getOrDefault(call, Use.UNKNOWN);
  }

  private static Map<Call, Use> callsIn(Class<?> type) {
    Map<Call, Use> uses = new HashMap<>();
    try {
      for (MethodNode method : Forecast.parse(type, 0).methods) {
        int line = -1;
        for (AbstractInsnNode step : method.instructions) {
          if (step instanceof LineNumberNode number) {
            line = number.line;
          } else if (step instanceof MethodInsnNode call && call.desc.endsWith(")Z")) {
            uses.merge(
                new Call(method.name, line, call.name),
                useOf(method, call),
                (one, other) -> one == other ? one : Use.UNKNOWN);
          }
        }
      }
    } catch (IOException | RuntimeException unreadable) {
      return Map.of();
    }
    return uses;
  }
}
