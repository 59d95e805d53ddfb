package io.causeline.engine.state;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Renumbering;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One key's words while it is judged: its {@link Cell}s, and after them its {@link Notes}. A cell
 * is named by the offset of its first word, and a use by its number in the row.
 */
public final class Row {
  public static final int NO_CELL = -1;

  /** A row with more cells than this finds them by a table, and not by looking at each. */
  private static final int FEW_CELLS = 24;

  public long key;
  public long[] words = new long[256];
  public int length;
  public final Notes notes = new Notes();

  public int cellCount;
  public int useCount;
  int block;

  /** It goes with the row because both are one thread's, and so stay in its cache. */
  final BlockBatch batch = new BlockBatch();

  private int[] cells = new int[32];
  private int[] useWords = new int[64];
  private int[] useCells = new int[64];

  /** Open-addressed by record: one more than its cell. The mask is 0 until it has been made. */
  private int[] table = new int[0];

  private int tableMask;
  private boolean hasUnusedCell;
  private long anyHead;
  private long latestClock;
  private final ByteReader in = new ByteReader(new byte[0]);
  private byte[] valueBytes = new byte[64];

  void reset(long ofKey, int inBlock, int wordCount) {
    key = ofKey;
    block = inBlock;
    length = wordCount;
    if (words.length < length) {
      words = new long[2 * length];
    }
  }

  /** Adds the words of cells that have just come. */
  public void append(long[] from, int start, int count) {
    if (length + count > words.length) {
      words = Arrays.copyOf(words, 2 * (length + count));
    }
    System.arraycopy(from, start, words, length, count);
    length += count;
  }

  /** Finds the cells, their uses and the notes. Call it before any of those are read. */
  public void parse() {
    tableMask = 0;
    notes.clear();
    if (useWords.length < length) {
      cells = new int[2 * length / Cell.USES];
      useWords = new int[2 * length];
      useCells = new int[useWords.length];
    }
    if (findCells()) {
      for (int at = 0; at < length; ) {
        at = Notes.isNote(words[at]) ? notes.read(words, at) : at + Cell.length(words[at]);
      }
    }
  }

  /** Returns whether there are notes. With no call, it keeps all that it needs in registers. */
  private boolean findCells() {
    int cellsFound = 0;
    int usesFound = 0;
    int unused = 0;
    long heads = 0;
    long latest = 0;
    boolean hasNotes = false;
    for (int at = 0; at < length; ) {
      long head = words[at];
      if (Notes.isNote(head)) {
        hasNotes = true;
        at += Notes.length(head);
        continue;
      }
      int uses = Cell.uses(head);
      unused |= uses - 1;
      heads |= head;
      latest = Math.max(latest, clock(at));
      cells[cellsFound++] = at;
      // Most cells have one use or two, for which a loop would cost more than a needless write.
      useWords[usesFound] = at + Cell.USES;
      useWords[usesFound + 1] = at + Cell.USES + 1;
      useCells[usesFound] = at;
      useCells[usesFound + 1] = at;
      for (int use = 2; use < uses; use++) {
        useWords[usesFound + use] = at + Cell.USES + use;
        useCells[usesFound + use] = at;
      }
      usesFound += uses;
      at += Cell.length(head);
    }
    cellCount = cellsFound;
    useCount = usesFound;
    hasUnusedCell = unused < 0;
    anyHead = heads;
    latestClock = latest;
    return hasNotes;
  }

  /** Whether a cell had this flag when the row was parsed. */
  public boolean anyWas(long flag) {
    return (anyHead & flag) != 0;
  }

  /** 0 if there is no cell. */
  public long latestClock() {
    return latestClock;
  }

  /** Whether a cell had no use when the row was parsed. */
  public boolean hasUnusedCell() {
    return hasUnusedCell;
  }

  /**
   * Leaves out the uses that were dropped, the cells that have none left, and their notes. Values
   * go with the last use that needs them.
   *
   * @param needsValues by slot
   */
  public void compact(boolean[] needsValues) {
    // Notes may lie between the cells. With none, all before the first dropped use stays in place.
    boolean isPlain = notes.isEmpty() && !hasUnusedCell;
    int use = isPlain ? firstDropped() : 0;
    if (use == useCount && isPlain) {
      return;
    }
    int end = isPlain ? useCells[use] : 0;
    for (int number = 0, first = end; number < cellCount; number++) {
      end = cells[number] < first ? end : moveKept(cells[number], end, needsValues);
    }
    if (end + notes.words() > words.length) {
      words = Arrays.copyOf(words, 2 * (end + notes.words()));
    }
    length = notes.write(words, end);
  }

  private int firstDropped() {
    int use = 0;
    while (use < useCount && slot(use) != 0) {
      use++;
    }
    return use;
  }

  /** Moves a cell towards the row's start, without its dropped uses. Returns where it ends. */
  private int moveKept(int cell, int to, boolean[] needsValues) {
    long[] all = words;
    long head = all[cell];
    int rest = cell + Cell.firstReceiveAt(head);
    int at = cell + Cell.USES;
    while (at != rest && Use.slot(all[at]) == 0) {
      at++;
    }
    if (at == rest && (head & Cell.KEPT) == 0) {
      return to;
    }
    all[to + Cell.ID] = all[cell + Cell.ID];
    all[to + Cell.CLOCK] = all[cell + Cell.CLOCK];
    all[to + Cell.ACTOR] = all[cell + Cell.ACTOR];
    all[to + Cell.PARENT] = all[cell + Cell.PARENT];
    int end = to + Cell.USES;
    boolean keepsValues = (head & Cell.UNDECIDED) != 0;
    for (; at != rest; at++) {
      long use = all[at];
      keepsValues |= needsValues[Use.slot(use)] || (use & Use.UNSURE) != 0;
      all[end] = use;
      end += Math.min(1, Use.slot(use));
    }
    long kept = keepsValues ? head : Cell.withoutValues(head);
    all[to] = Cell.withUses(kept, end - to - Cell.USES);
    int restWords = cell + Cell.length(kept) - rest;
    System.arraycopy(all, rest, all, end, restWords);
    return end + restWords;
  }

  public int cellAt(int number) {
    return cells[number];
  }

  public int cellOf(int use) {
    return useCells[use];
  }

  /** By use: where its word is. Like {@link #useCells}, it is for loops that must be quick. */
  public int[] useWords() {
    return useWords;
  }

  public int[] useCells() {
    return useCells;
  }

  public long use(int use) {
    return words[useWords[use]];
  }

  public void setUse(int use, long word) {
    words[useWords[use]] = word;
  }

  /** 0 once the use is dropped. */
  public int slot(int use) {
    return Use.slot(words[useWords[use]]);
  }

  public boolean useIs(int use, long flag) {
    return (words[useWords[use]] & flag) != 0;
  }

  public void setUseFlag(int use, long flag, boolean on) {
    setUse(use, on ? use(use) | flag : use(use) & ~flag);
  }

  public void drop(int use) {
    setUse(use, 0);
  }

  public long id(int cell) {
    return words[cell + Cell.ID];
  }

  public long clock(int cell) {
    return words[cell + Cell.CLOCK];
  }

  public long actor(int cell) {
    return words[cell + Cell.ACTOR];
  }

  public boolean is(int cell, long flag) {
    return (words[cell] & flag) != 0;
  }

  public void set(int cell, long flag, boolean on) {
    words[cell] = on ? words[cell] | flag : words[cell] & ~flag;
  }

  /** The cell of a record, or {@link #NO_CELL}. */
  public int find(long id) {
    if (cellCount > FEW_CELLS) {
      if (tableMask == 0) {
        makeTable();
      }
      return table[placeOf(id)] - 1;
    }
    for (int number = 0; number < cellCount; number++) {
      if (id(cells[number]) == id) {
        return cells[number];
      }
    }
    return NO_CELL;
  }

  private void makeTable() {
    int size = HashCommon.nextPowerOfTwo(2 * cellCount);
    table = table.length < size ? new int[size] : table;
    Arrays.fill(table, 0, size, 0);
    tableMask = size - 1;
    for (int number = 0; number < cellCount; number++) {
      table[placeOf(id(cells[number]))] = cells[number] + 1;
    }
  }

  private int placeOf(long id) {
    int place = (int) HashCommon.mix(id) & tableMask;
    while (table[place] != 0 && id(table[place] - 1) != id) {
      place = (place + 1) & tableMask;
    }
    return place;
  }

  /** Where among its values a cell has its actor's id. */
  public int placeOfId(int cell) {
    long head = words[cell];
    return (head & Cell.ID_IS_FIELD) == 0
        ? 0
        : Values.wholeOfByte((byte) words[cell + Cell.valuesAt(head)]);
  }

  /** The actor's id and the fields, of a cell that came with them. */
  public @Nullable Object[] values(int cell, RecordType type) {
    int count = Cell.valueWords(words[cell]);
    valueBytes =
        valueBytes.length < count * Long.BYTES ? new byte[2 * count * Long.BYTES] : valueBytes;
    Cell.unpack(words, cell + Cell.valuesAt(words[cell]), count, valueBytes);
    in.reset(valueBytes, 0);
    @Nullable Object[] values = new Object[1 + type.fields().size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = count == 0 ? Values.UNREADABLE : Values.read(in);
    }
    values[0] = is(cell, Cell.ID_IS_FIELD) ? values[placeOfId(cell)] : values[0];
    return values;
  }

  /** Rewrites the numbers of types and slots in a row that another engine has written. */
  public void translate(Renumbering renumbering, BiConsumer<String, Long> droppedTrigger) {
    for (int at = 0;
        at < length;
        at += Notes.isNote(words[at]) ? Notes.length(words[at]) : Cell.length(words[at])) {
      if (!Notes.isNote(words[at])) {
        renumbering.translate(words, at, droppedTrigger);
      }
    }
  }
}
