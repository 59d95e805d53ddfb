package io.causeline.agent.weave;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** What an instruction does to state that threads share. */
enum SharedAccess {
  READ(false, "read"),
  WRITE(true, null),
  EXCHANGE(true, "read"),
  AWAIT(false, "awaited");

  private static final Pattern EXCHANGES =
      Pattern.compile(
          "(weakC|c)ompareAnd(Set|Swap|Exchange).*|getAnd[A-Z].*|[a-z]+And(Get|Extract)"
              + "|transform|increment|decrement|flip");
  private static final Pattern READS =
      Pattern.compile("get(Acquire|Opaque|[A-Za-z]*Volatile)?|(relaxedP|p)oll|peek|drain(To)?");
  private static final Pattern WRITES =
      Pattern.compile(
          "set(Release|Opaque|Volatile)?|lazySet|update|put(Ordered[A-Za-z]+|[A-Za-z]+Volatile)"
              + "|(relaxedO|o)ffer|countDown|releaseShared|unlock|release");
  private static final Pattern AWAITS =
      Pattern.compile("await(Nanos|Uninterruptibly)?|getCount|(tryA|a)cquireShared.*");

  /** Their methods take the object first. */
  private static final Set<String> HANDLES =
      Set.of("java/lang/invoke/VarHandle", "sun/misc/Unsafe");

  final boolean writes;

  /** The method of {@code SharedState} to call afterwards. */
  final @Nullable String after;

  SharedAccess(boolean writes, @Nullable String after) {
    this.writes = writes;
    this.after = after;
  }

  /** A subclass hides whose method it is, so a name is enough. A wrong match only costs time. */
  static @Nullable SharedAccess of(MethodInsnNode call) {
    boolean isQueue = call.owner.matches(".*(Queue|Deque|/CopyOnWriteArrayList)");
    boolean isJdks = call.owner.startsWith("java/") || call.owner.startsWith("scala/");
    boolean mayShare =
        isQueue
            || isByHandle(call)
            || (isJdks ? isConcurrent(call.owner) : call.getOpcode() == Opcodes.INVOKEVIRTUAL);
    if (call.getOpcode() == Opcodes.INVOKESTATIC || !mayShare) {
      return null;
    } else if (EXCHANGES.matcher(call.name).matches()) {
      return EXCHANGE;
    } else if (READS.matcher(call.name).matches() || call.name.matches("lock|tryLock")) {
      return READ;
    } else if (WRITES.matcher(call.name).matches() || (isQueue && call.name.matches("add|put"))) {
      return WRITE;
    }
    boolean awaits =
        AWAITS.matcher(call.name).matches() || (isJdks && call.name.matches("take|acquire.*"));
    return awaits ? AWAIT : null;
  }

  /** Whether this instruction can make its thread wait for another's result. */
  static boolean blocks(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && (of(call) == AWAIT
            || (call.owner.equals("java/lang/Object") && call.name.equals("wait"))
            || (call.owner.endsWith("/LockSupport") && call.name.startsWith("park")));
  }

  /** Whether the state is the call's first argument, and not its receiver. */
  static boolean isByHandle(MethodInsnNode call) {
    return (HANDLES.contains(call.owner) || call.owner.endsWith("FieldUpdater"))
        && (call.desc.startsWith("(L") || call.desc.startsWith("(["));
  }

  /**
   * Whether it is one of the JDK's classes for sharing, other than a future: those are followed.
   */
  static boolean isConcurrent(String type) {
    return type.startsWith("java/util/concurrent/")
        && type.matches(
            ".*/(atomic/.*|locks/.*|.*Latch|Semaphore|.*Queue|.*Deque|CopyOnWriteArrayList)");
  }
}
