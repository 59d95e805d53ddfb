package io.causeline.engine.owner;

import io.causeline.engine.host.Moment;
import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.judge.Visit;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.order.Graph;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Renumbering;
import io.causeline.engine.state.Row;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One thread's tools for a partition's turn. */
final class Worker {
  private static final int KEYS_SAMPLED = 4;
  private static final int FEW_KEYS = 16;
  private static final int LIKENESSES = 64;

  /** A busy key's cells are not worth sorting. */
  private static final int CELLS_PASSED_MAX = 12;

  /** A replay may come to the same work a little sooner than the monitor that it stopped. */
  private static final long SLICES_GIVEN_UP_BEFORE = Timing.PROMISE / Slices.MICROS;

  /** Time for the stopped monitors to return, before the key's new events are tried. */
  private static final long SLICES_GIVEN_UP_AFTER = 6 * SLICES_GIVEN_UP_BEFORE;

  final Visit visit;
  private final WorkGuard guard;
  private WorkGuard.Hand hand = WorkGuard.Hand.NONE;

  /** An estimate of the events that it has taken, for {@link CostMeter}. */
  final SlotShares events = new SlotShares();

  /** Some slices' cells for one partition, each after its key. */
  private long[] words = new long[1024];

  /** The keys among them, and for each where its first cell is. */
  long[] keys = new long[256];

  private int[] firsts = new int[256];
  int keyCount;

  /** By a cell's place: where the next cell of its key is, or 0. */
  private int[] nexts = new int[1024];

  /** By key: a hash of the types of its cells. */
  private int[] likenesses = new int[256];

  /** The cells once they are lined up. By key: where they end, and the earliest clock. */
  private long[] news = new long[0];

  private int[] newsEnds = new int[256];
  private long[] earliest = new long[256];

  private int[] table = new int[512];
  private int tableMask;
  private long[] others = new long[256];

  /** How many words the last {@link #read} gave. */
  int readCount;

  Worker(Visit visit, WorkGuard guard) {
    this.visit = visit;
    this.guard = guard;
  }

  /** Call it before each job, on the thread that does the job. */
  void beginJob() {
    hand = guard.hand();
  }

  /** As {@link Visit#run}, unless the key is given up. {@code slice} is the last one taken. */
  @Nullable Graph judge(
      JudgedPartition scope, Moment at, int reasons, @Nullable Graph fetched, long slice) {
    if (guard.suspects(visit.row.key) && isGivenUp(visit.row, slice)) {
      visit.giveUp(scope, at);
      return null;
    }
    boolean failed = true;
    hand.begin(WorkGuard.Kind.KEY, visit.row.key, slice);
    try {
      Graph asked = visit.run(scope, at, reasons, fetched);
      failed = false;
      return asked;
    } finally {
      hand.end(failed);
    }
  }

  /** Whether the row may be one that has stopped other monitors. A key's later life is judged. */
  private boolean isGivenUp(Row row, long slice) {
    row.parse();
    long oldest =
        IntStream.range(0, row.cellCount)
            .mapToLong(at -> Slices.of(row.clock(row.cellAt(at))))
            .min()
            .orElse(slice);
    return guard.isGivenUp(
        WorkGuard.Kind.KEY,
        row.key,
        oldest - SLICES_GIVEN_UP_AFTER,
        slice + SLICES_GIVEN_UP_BEFORE);
  }

  /** Reads a counted array of words, which is good until the next call. See {@link #readCount}. */
  long[] read(ByteReader in) {
    readCount = Delivery.wordCount(in);
    others = others.length < readCount ? new long[2 * readCount] : others;
    in.words(others, 0, readCount);
    return others;
  }

  /** Reads some slices' cells, and groups them by key. Each list has the earliest first. */
  void group(List<Delivery> deliveries, int partition) {
    int end = 0;
    for (Delivery delivery : deliveries) {
      end += Delivery.wordCount(delivery.cellsOf(partition));
    }
    if (words.length < end) {
      words = new long[2 * end];
      nexts = new int[words.length];
    }
    int most = end / (1 + Cell.USES) + 1;
    if (keys.length < most) {
      keys = new long[2 * most];
      firsts = new int[2 * most];
      likenesses = new int[2 * most];
      newsEnds = new int[2 * most];
      earliest = new long[2 * most];
    }
    int size = HashCommon.nextPowerOfTwo(2 * most);
    table = table.length < size ? new int[size] : table;
    Arrays.fill(table, 0, size, 0);
    tableMask = size - 1;
    keyCount = 0;
    // Each list is built from its head, so the latest slice comes first.
    for (int at = deliveries.size() - 1, from = 0; at >= 0; at--) {
      ByteReader in = deliveries.get(at).cellsOf(partition);
      int count = Delivery.wordCount(in);
      in.words(words, from, count);
      addCells(from, from + count, deliveries.get(at).renumbering());
      from += count;
    }
    sampleEvents();
  }

  private void addCells(int from, int end, Renumbering renumbering) {
    for (int cell = from + 1; cell < end; cell += Cell.length(words[cell]) + 1) {
      renumbering.translate(words, cell, (rule, clock) -> {});
      long key = words[cell - 1];
      visit.historiesAhead.add(key, Cell.type(words[cell]));
      int slot = slotOf(key);
      if (table[slot] == 0) {
        keys[keyCount] = key;
        firsts[keyCount] = 0;
        likenesses[keyCount] = 0;
        table[slot] = ++keyCount;
      }
      insert(cell, table[slot] - 1);
      likenesses[table[slot] - 1] += HashCommon.mix((int) words[cell]);
    }
  }

  private int slotOf(long key) {
    int slot = (int) key & tableMask;
    while (table[slot] != 0 && keys[table[slot] - 1] != key) {
      slot = (slot + 1) & tableMask;
    }
    return slot;
  }

  /** Completes the cell of a send, and returns false if that is not among those just grouped. */
  boolean setFirstReceive(long key, long send, long receive, long actor) {
    int group = table[slotOf(key)] - 1;
    boolean found = false;
    for (int cell = group < 0 ? 0 : firsts[group]; cell != 0; cell = nexts[cell]) {
      long head = words[cell];
      if (words[cell + Cell.ID] == send && (head & Cell.HAS_FIRST_RECEIVE) != 0) {
        words[cell + Cell.firstReceiveAt(head)] = receive;
        words[cell + Cell.firstReceiveAt(head) + 1] = actor;
        found = true;
      }
    }
    return found;
  }

  /**
   * Cells come node by node. In the order of their clocks, like flows make like rows, whose visits
   * take the same branches.
   */
  private void insert(int cell, int group) {
    long clock = words[cell + Cell.CLOCK];
    int before = 0;
    int after = firsts[group];
    nexts[0] = after;
    for (int passed = 0;
        after != 0 && passed != CELLS_PASSED_MAX && words[after + Cell.CLOCK] < clock;
        passed++) {
      before = after;
      after = nexts[after];
    }
    nexts[cell] = after;
    nexts[before] = cell;
    firsts[group] = nexts[0];
  }

  /**
   * Puts the keys in the order of their visits, and each one's cells side by side. They are still
   * in the cache now, and would not be once rows have been read.
   */
  void lineUp() {
    if (keyCount > FEW_KEYS) {
      putLikeKeysTogether();
    }
    news = news.length < words.length ? new long[words.length] : news;
    int end = 0;
    for (int key = 0; key < keyCount; key++) {
      long first = Long.MAX_VALUE;
      for (int cell = firsts[key]; cell != 0; cell = nexts[cell]) {
        long head = words[cell];
        first = Math.min(first, (head & Cell.UNDECIDED) != 0 ? 0 : words[cell + Cell.CLOCK]);
        System.arraycopy(words, cell, news, end, Cell.length(head));
        end += Cell.length(head);
      }
      earliest[key] = first;
      newsEnds[key] = end;
    }
  }

  /**
   * Adds a key's new cells to its row. Returns the earliest one's clock, or 0 if any is undecided.
   */
  long addNews(int key, Row row) {
    int start = key == 0 ? 0 : newsEnds[key - 1];
    row.append(news, start, newsEnds[key] - start);
    return earliest[key];
  }

  /** The processor foresees a visit's branches if the visit before took the same ones. */
  private void putLikeKeysTogether() {
    int[] starts = new int[LIKENESSES + 1];
    for (int key = 0; key < keyCount; key++) {
      starts[(likenesses[key] & LIKENESSES - 1) + 1]++;
    }
    for (int at = 1; at < LIKENESSES; at++) {
      starts[at] += starts[at - 1];
    }
    System.arraycopy(firsts, 0, table, 0, keyCount);
    for (int key = 0; key < keyCount; key++) {
      int to = starts[likenesses[key] & LIKENESSES - 1]++;
      firsts[to] = table[key];
      keys[to] = words[table[key] - 1];
    }
  }

  private void sampleEvents() {
    int stride = 1 + keyCount / KEYS_SAMPLED;
    // Keys are hashes, so the last one is as good as a random number.
    int first = keyCount == 0 ? 0 : Math.floorMod(keys[keyCount - 1] >> 20, stride);
    for (int key = first; key < keyCount; key += stride) {
      for (int cell = firsts[key]; cell != 0; cell = nexts[cell]) {
        events.add(words, cell, (double) stride * Cell.uses(words[cell]));
      }
    }
  }
}
