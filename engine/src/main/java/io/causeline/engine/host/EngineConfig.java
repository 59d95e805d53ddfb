package io.causeline.engine.host;

import io.causeline.wire.Slices;
import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An engine's limits and resources. An engine reads them once, when it is made. */
public final class EngineConfig {
  /** What a key takes on the heap: its entry in the index, its timer, and its mark as changed. */
  public static final int KEY_BYTES = 48;

  /** Heap for slices that are kept decoded or indexed, and for their cells. */
  public final long sliceBytes;

  /** Slices are searched in memory up to this age, and after it in the monitors' archives. */
  public long searchMicros = 120_000_000;

  /** How long an archive keeps a slice, within {@link #archiveBytes}. */
  public long archiveMicros = Long.MAX_VALUE;

  /** The most that one monitor's archive may take. */
  public long archiveBytes;

  /** Which slices are archived. */
  public enum Archiving {
    ALL,
    NONE,
    /** For an engine whose archive nobody else reads. */
    AS_RULES_NEED
  }

  public Archiving archiving = Archiving.AS_RULES_NEED;

  public Naming naming = Naming.AS_RECORDED;

  /**
   * Whether to doubt all that a JVM which ran unheard could have decided. A cluster learns of such
   * a JVM after those verdicts, so its leader states their gaps. A trial knows beforehand.
   */
  public boolean doubtsUnheardRaces;

  /** Null for all. Other slices are read only for the events that these ones' triggers need. */
  public @Nullable LongPredicate slicesWithTriggers;

  /** For an {@code Engine} that reads kept records again. Otherwise it gives null. */
  public LongFunction<@Nullable PastSlice> pastSlices = slice -> null;

  /** How many of a slice's holders archive it. */
  public int archiveCopies = 3;

  /** While checking is late, a slice with so many records waits to be archived. */
  public int recordsOfABurst = 200_000;

  /** The most records that one search may visit. */
  public int searchBudget = 400_000;

  /**
   * What one clause's reports may hold in the whole cluster, while monitors have time to spare.
   * Further violations get a gap.
   */
  public int chainEventsPerSecond = 600_000;

  /** With so many of a clause's events in one key, triggers are no longer held against each. */
  public int busyKeyEvents = 64;

  /**
   * Whether a violation or a suspect, given by its rule and id, is worth its chain, which costs far
   * more than its verdict. If not, a report has no events, and a suspect is not shown.
   */
  public BiPredicate<String, String> reportGetsChain = (rule, id) -> true;

  public BiPredicate<String, String> suspectGetsChain = (rule, id) -> true;

  /** Whether usual triggers take the short path. Tests turn it off, and demand equal findings. */
  public boolean judgesQuickly = true;

  /** The most slices that a partition takes in one step, if they are at hand. */
  public int slicesTogether = 4;

  /** How many slices a key owner asks for ahead of the one that it needs. */
  public int slicesAhead = 20;

  /** That is for five monitors. More must each have as many at hand, or they would stand idle. */
  public int slicesAhead(Owners owners) {
    return slicesAhead * Math.max(5, owners.live().size()) / 5;
  }

  /** With fewer witnesses that lie in earlier slices, the keys' own questions cost less. */
  public int witnessesWorthAsking = 32;

  /** A clause gets further witnesses once more of its orders have needed a question in a while. */
  public int missesTolerated = 20;

  /** With more step counts in vain in one partition and second, triggers wait longer for events. */
  public int stepCountsInVain = 5;

  /** False where time is simulated, since its leaps would read as overload. */
  public boolean timeIsReal;

  /** Microseconds, by which it tells whose work makes it late. It may stand still. */
  public LongSupplier stopwatch = () -> 0;

  /** The processor time that the threads which judge keys have taken so far. */
  public LongSupplier judgingMicros = () -> 0;

  /** Whether a slice may have been linked by another monitor than its present owner. */
  public boolean slicesMove;

  /** If not 0, nothing is known of this time or any earlier, whatever the roster says. */
  public long lostThrough;

  /** The start of that time, or 0 if it is not known. */
  public long lostFrom;

  /** Even a whole slice of that time can gain a node, which returns and hands in its spool. */
  public boolean isBeforeRecovery(long slice) {
    return slice < Slices.of(lostThrough);
  }

  /** The latest {@code checkedThrough} that readers have. It can move far within a starved turn. */
  public LongSupplier checkedThrough = () -> 0;

  /** Whether the log still has a slice that is older than it usually keeps them. */
  public LongPredicate logKeeps = slice -> false;

  /** Whether every monitor's log reaches back to it. A new disk's does not. */
  public LongPredicate allLogsReach = slice -> false;

  /** The earliest slice in any monitor's log. */
  public LongSupplier firstLogged = () -> Long.MAX_VALUE;

  /** The monitors that hold slices of a backlog beside those slices' holders. */
  public Supplier<List<Rescued>> rescued = List::of;

  /** By node, about how far its records in the log reach. */
  public IntToLongFunction heardThrough = node -> Long.MAX_VALUE;

  /** Hears the rule and the time of each trigger that is given up. A gap may span others too. */
  public ObjLongConsumer<String> onUnchecked = (rule, clock) -> {};

  /** Hears, on any thread, that a phase has ended for a slice. */
  public ObjLongConsumer<Phase> onPhase = (phase, slice) -> {};

  /** Lowers the limits on the heap while too many of them are reached at once. */
  public HeapPool heap = HeapPool.unlimited();

  public WorkGuard guard = WorkGuard.NONE;

  public StateMemory stateMemory = LongBuffer::allocate;

  /**
   * For the indexes that {@link #sliceBytes} has no room for. Without one a slice is linked again.
   */
  public StateMemory indexMemory = longs -> null;

  /**
   * The most keys that one monitor holds. Each takes heap, wherever its row is kept. Living
   * entities and ended histories take their heap from the same allowance.
   */
  public long keysMax = Long.MAX_VALUE;

  /** The most state that one partition holds. Its checkpoints pass through the heap. */
  public long partitionBytesMax = Long.MAX_VALUE;

  /** The most that one slice's cells may take. The rules that need more get a gap. */
  public long sliceCellBytesMax = Long.MAX_VALUE;

  /**
   * The most heap that the records take which waiting keys have fetched, and likewise the chains
   * that are not stored yet. Further triggers are put off under a gap. It also bounds the answers
   * that are made at once.
   */
  public long chainBytesMax = Long.MAX_VALUE;

  /** How many tasks each half of the engine may give {@link #executor} at once. */
  public int threads = 1;

  /** A slice with fewer records takes less time to link than to hand to another thread. */
  public int recordsWorthAThread = 2_000;

  /** It must start a task at once, however many are running. */
  public Executor executor = Runnable::run;

  public EngineConfig(long sliceBytes) {
    this.sliceBytes = sliceBytes;
    archiveBytes = sliceBytes / 2;
  }
}
