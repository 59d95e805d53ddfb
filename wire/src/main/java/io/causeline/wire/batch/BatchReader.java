package io.causeline.wire.batch;

import static io.causeline.wire.batch.Form.bit;
import static io.causeline.wire.batch.Form.mask;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a whole batch at once, and then gives its records by their place in it, from 0. Every
 * batch can be read alone.
 *
 * <p>Which columns a record uses follows no pattern that a processor could predict. So each loop
 * reads the next number of all its columns, and a mask decides whether that counts. A loop gathers
 * its checks in one word, which is negative if any has failed.
 */
public final class BatchReader {
  /** Legends are kept by the low bits of their node's id. */
  private static final int LEGENDS = 2048;

  private static final int LEGEND_BYTES_MAX = 8 << 20;

  private final ByteReader in = new ByteReader(new byte[0]);
  private final Definitions<Role> roles = new Definitions<>(Role::read);
  private final Definitions<Shape> shapes = new Definitions<>(Shape::read);
  private final Columns columns = new Columns();
  private final ValueReader valueReader = new ValueReader(columns);
  private final @Nullable BatchLegend[] legends = new BatchLegend[LEGENDS];
  private final long[] lastCauses = new long[Columns.PEERS];
  private int legendBytes;
  private @Nullable BatchLegend legendAtHand;
  private @Nullable RowBatches converter;
  private BatchValues values = BatchValues.NONE;
  private long first;
  private int count;
  private int actorCount;
  private boolean hasNews;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  // By record.
  private long[] forms = new long[0];
  private long[] clocks = new long[0];
  private long[] steps = new long[0];
  private long[] previous = new long[0];
  private long[] causes = new long[0];
  private int[] causeIndexes = new int[0];
  private int[] backToActor = new int[0];
  private int[] actors = new int[0];
  private int[] fieldPlaces = new int[0];
  private int[] newsAges = new int[0];

  // By actor.
  private int[] definedAt = new int[0];
  private long[] identities = new long[0];

  /** Throws {@link WireException} if anything is wrong with the batch. */
  public BatchHeader open(byte[] batch) {
    BatchHeader header = BatchHeader.read(in.reset(inColumns(batch), 0));
    first = Stamp.record(header.node(), header.firstSeq());
    count = header.records();
    actorCount = 0;
    values = BatchValues.NONE;
    if (count > 0) {
      makeRoom();
      BatchLegend legend = readLegend(header.node());
      legendAtHand = legend;
      long clock = header.since() + in.signed();
      int valueCount = in.count();
      if (readForms(legend) != valueCount || valueCount > in.bytes().length) {
        throw new WireException("a batch has another number of values than its records need");
      }
      readClocks(clock, header.latest());
      readActors();
      readIdentities();
      readSteps();
      readPrevious();
      readCauses();
      values = valueReader.read(in, valueCount);
      readNews();
    }
    return header;
  }

  /**
   * Whether an id, a field or an element of a batch has this {@code Keys.code}. It decodes no
   * record, and so takes a fraction of the time of {@link #open}, whose results it spoils.
   */
  public boolean holds(byte[] batch, long code) {
    if (BatchHeader.read(in.reset(inColumns(batch), 0)).records() == 0) {
      return false;
    }
    in.skip(in.count());
    in.signed();
    int valueCount = in.count();
    if (valueCount > in.bytes().length) {
      throw new WireException("a batch has more values than bytes");
    }
    columns.skipToValues(in);
    return valueReader.holds(in, valueCount, code);
  }

  private byte[] inColumns(byte[] batch) {
    if (!BatchHeader.isInRows(batch)) {
      return batch;
    }
    RowBatches rows = converter != null ? converter : new RowBatches(roles);
    converter = null;
    byte[] converted = rows.toColumns(batch);
    converter = rows;
    return converted;
  }

  private void makeRoom() {
    if (clocks.length < count) {
      int room = count + count / 4;
      forms = new long[room];
      clocks = new long[room];
      steps = new long[room];
      previous = new long[room];
      causes = new long[room];
      causeIndexes = new int[room];
      backToActor = new int[room];
      actors = new int[room];
      fieldPlaces = new int[room];
      newsAges = new int[room];
      definedAt = new int[room];
      identities = new long[room];
    }
  }

  private BatchLegend readLegend(int node) {
    int length = in.count();
    int from = in.position();
    in.skip(length);
    BatchLegend old = legends[node % LEGENDS];
    if (old != null && old.isAt(in.bytes(), from, from + length)) {
      warmth += old.warm();
      return old;
    }
    var legend =
        new BatchLegend(Arrays.copyOfRange(in.bytes(), from, from + length), old, roles, shapes);
    legendBytes += legend.heapBytes() - (old == null ? 0 : old.heapBytes());
    legends[node % LEGENDS] = legend;
    if (legendBytes > LEGEND_BYTES_MAX) {
      Arrays.fill(legends, null);
      legendBytes = 0;
    }
    return legend;
  }

  /** Returns how many values the records have. */
  private long readForms(BatchLegend legend) {
    long[] all = columns.forms.unpack(in, count);
    columns.forms.requireUsed(count);
    long[] known = legend.forms;
    int[] valueCounts = legend.valueCounts;
    byte[] actorValueCounts = legend.actorValueCounts;
    long place = 0;
    for (int at = 0; at < count; at++) {
      long number = all[at];
      if (number < 0 || number >= known.length) {
        throw new WireException("a record's form is not in the legend");
      }
      long form = known[(int) number];
      forms[at] = form;
      fieldPlaces[at] = (int) place + actorValueCounts[(int) number];
      place += valueCounts[(int) number];
    }
    return place;
  }

  private void readClocks(long firstClock, long latest) {
    long[] pauses = columns.pauses.unpack(in, count);
    long[] ticks = columns.ticks.unpack(in, count);
    long clock = firstClock;
    long wrong = 0;
    int tick = 0;
    for (int at = 0; at < count; at++) {
      long same = mask(forms[at], Form.SAME_ACTOR);
      clock += ticks[tick] & same | pauses[at - tick] & ~same;
      tick -= (int) same;
      clocks[at] = clock;
      wrong |= clock - 1 | latest - clock;
    }
    columns.ticks.requireUsed(tick);
    columns.pauses.requireUsed(count - tick);
    require(wrong, "a record's clock is out of range");
  }

  private void readActors() {
    long[] backs = columns.actorBacks.unpack(in, count);
    int taken = 0;
    int defined = 0;
    long otherRole = 0;
    for (int at = 0; at < count; at++) {
      long form = forms[at];
      int isNew = bit(form, Form.NEW_ACTOR);
      int hasBack = 1 - isNew - bit(form, Form.SAME_ACTOR);
      long back = backs[taken] & -hasBack | bit(form, Form.SAME_ACTOR);
      taken += hasBack;
      require(back + isNew - 1 | at - back, "a record's actor is not defined in its batch");
      int last = at - (int) back;
      backToActor[at] = (int) back;
      definedAt[defined] = at;
      actors[at] = actors[last] & isNew - 1 | defined & -isNew;
      defined += isNew;
      otherRole |= form ^ forms[last];
    }
    columns.actorBacks.requireUsed(taken);
    require(-Form.role(otherRole), "an actor's records have different roles");
    actorCount = defined;
  }

  private void readIdentities() {
    long[] backs = columns.firstBacks.unpack(in, actorCount);
    long[] given = columns.identities.unpack(in, actorCount);
    long firstSeq = Stamp.seq(first);
    long wrong = 0;
    int named = 0;
    int persistent = 0;
    for (int actor = 0; actor < actorCount; actor++) {
      int at = definedAt[actor];
      long hasFirst = mask(forms[at], Form.HAS_FIRST);
      long hasIdentity = mask(forms[at], Form.HAS_IDENTITY);
      long back = backs[named] & hasFirst;
      wrong |= back | firstSeq + at - back;
      identities[actor] = first + at - back & hasFirst | given[persistent] & hasIdentity;
      named -= (int) hasFirst;
      persistent -= (int) hasIdentity;
    }
    columns.firstBacks.requireUsed(named);
    columns.identities.requireUsed(persistent);
    requireEarlier(wrong);
  }

  private void readSteps() {
    long[] given = columns.steps.unpack(in, count);
    int taken = 0;
    for (int at = 0; at < count; at++) {
      long form = forms[at];
      long has = mask(form, Form.HAS_STEP);
      long last = steps[at - backToActor[at]] & ~mask(form, Form.NEW_ACTOR);
      steps[at] = given[taken] & has | last + bit(form, Form.IS_STEP) & ~has;
      taken -= (int) has;
    }
    columns.steps.requireUsed(taken);
  }

  private void readPrevious() {
    long[] backs = columns.previousBacks.unpack(in, count);
    long firstSeq = Stamp.seq(first);
    long wrong = 0;
    int taken = 0;
    for (int at = 0; at < count; at++) {
      long form = forms[at];
      long has = mask(form, Form.PREVIOUS_BACK);
      long back = backs[taken] & has | backToActor[at] & mask(form, Form.PREVIOUS_IS_LAST);
      taken -= (int) has;
      wrong |= back + has | firstSeq + at - back;
      previous[at] = first + at - back & -back >> 63 | mask(form, Form.PREVIOUS_UNKNOWN);
    }
    columns.previousBacks.requireUsed(taken);
    requireEarlier(wrong);
  }

  private void readCauses() {
    long[] backs = columns.causeBacks.unpack(in, count);
    long[] elsewhere = readCausesElsewhere();
    long firstSeq = Stamp.seq(first);
    long wrong = 0;
    int near = 0;
    int far = 0;
    for (int at = 0; at < count; at++) {
      long form = forms[at];
      long isNear = mask(form, Form.CAUSE_BACK);
      long isFar = mask(form, Form.CAUSE_ELSEWHERE);
      long back = backs[near] & isNear | backToActor[at] & mask(form, Form.CAUSE_IS_LAST);
      wrong |= back + isNear | firstSeq + at - back;
      long isUnknown = mask(form, Form.CAUSE_UNKNOWN);
      long given = elsewhere[far];
      // Of the causes that are given, just the unknown ones are negative.
      wrong |= (given ^ isUnknown) & isFar;
      causes[at] = first + at - back & -back >> 63 | given & isFar | isUnknown & ~isFar;
      near -= (int) isNear;
      far -= (int) isFar;
    }
    columns.causeBacks.requireUsed(near);
    columns.causeNodes.requireUsed(far);
    requireEarlier(wrong);
    readCauseIndexes();
  }

  /**
   * Returns the causes that are on other nodes, and the unknown pasts that have dates, in their
   * order.
   */
  private long[] readCausesElsewhere() {
    long[] all = columns.causeNodes.unpack(in, count);
    int size = columns.causeNodes.count;
    long[] seqs = columns.causeSeqs.unpack(in, size);
    long[] advances = columns.causeAdvances.unpack(in, size);
    Arrays.fill(lastCauses, 0);
    int own = Stamp.node(first);
    long wrong = 0;
    int again = 0;
    for (int at = 0; at < size; at++) {
      int node = (int) all[at];
      long last = lastCauses[node & Columns.PEERS - 1];
      long known = (Stamp.node(last) ^ node) - 1L >> 63;
      long cause =
          last + advances[again] & known | Stamp.record(node, 0) + seqs[at - again] & ~known;
      again -= (int) known;
      wrong |=
          all[at] - 1
              | 2 * Stamp.NODE_MAX + 1 - all[at]
              | (node ^ own) - 1
              | -(Stamp.node(cause) ^ node);
      lastCauses[node & Columns.PEERS - 1] = cause;
      all[at] = cause;
    }
    require(wrong, "a record's cause is out of range");
    columns.causeAdvances.requireUsed(again);
    columns.causeSeqs.requireUsed(size - again);
    return all;
  }

  private void readCauseIndexes() {
    long[] given = columns.causeIndexes.unpack(in, count);
    long wrong = 0;
    int taken = 0;
    for (int at = 0; at < count; at++) {
      long has = mask(forms[at], Form.HAS_INDEX);
      long index = given[taken] & has;
      taken -= (int) has;
      wrong |= index | Stamp.INDEX_MAX - index;
      causeIndexes[at] = (int) (index | Stamp.OWN & mask(forms[at], Form.CAUSE_IS_OWN));
    }
    columns.causeIndexes.requireUsed(taken);
    require(wrong, "a record's cause is out of range");
  }

  private void readNews() {
    long[] gaps = columns.newsGaps.unpack(in, count);
    int size = columns.newsGaps.count;
    hasNews = size > 0;
    if (hasNews) {
      long[] ages = columns.newsAges.unpack(in, size);
      columns.newsAges.requireUsed(size);
      Arrays.fill(newsAges, 0, count, 0);
      long place = 0;
      for (int at = 0; at < size; at++) {
        place += gaps[at];
        require(
            gaps[at] | place | count - 1 - place | ages[at] | Integer.MAX_VALUE - ages[at],
            "a step's news is out of range");
        newsAges[(int) place] = (int) ages[at];
      }
    }
  }

  private static void requireEarlier(long wrong) {
    require(wrong, "a record names one that cannot precede it");
  }

  private static void require(long wrong, String otherwise) {
    if (wrong < 0) {
      throw new WireException(otherwise);
    }
  }

  /** Unlike all else here, it outlasts the next {@link #open}. */
  public BatchValues values() {
    return values;
  }

  public long record(int at) {
    return first + at;
  }

  /**
   * The number of the record's form in this batch. Records of one form have the same kind, role and
   * shape, and their links are alike in being records, absent or unknown.
   */
  public int formNumber(int at) {
    return (int) columns.forms.numbers[at];
  }

  /**
   * So many words for each {@link #formNumber}, for the caller's own use. They begin as 0, and last
   * for as long as the node's batches number their forms alike.
   */
  public long[] formNotes(int each) {
    BatchLegend legend = Objects.requireNonNull(legendAtHand);
    if (legend.notes.length != each * legend.forms.length) {
      legend.notes = new long[each * legend.forms.length];
    }
    return legend.notes;
  }

  /** If not, all records of its form have the same {@link #causeIndex}. */
  public boolean storesCauseIndex(int at) {
    return bit(forms[at], Form.HAS_INDEX) != 0;
  }

  public RecordKind kind(int at) {
    return Form.kind(forms[at]);
  }

  public boolean onStrand(int at) {
    return bit(forms[at], Form.ON_STRAND) != 0;
  }

  public long clock(int at) {
    return clocks[at];
  }

  public Role role(int at) {
    return roles.get(roleIndex(at));
  }

  /** The role's number in this reader, from 0. */
  public int roleIndex(int at) {
    return Form.role(forms[at]);
  }

  /** The step that the actor has reached. {@link TentativeSteps} explains a negative one. */
  public long step(int at) {
    return steps[at];
  }

  public long previous(int at) {
    return previous[at];
  }

  public long cause(int at) {
    return causes[at];
  }

  public int causeIndex(int at) {
    return causeIndexes[at];
  }

  /** As {@link BatchWriter#news}. A record that has none gives its own clock. */
  public long news(int at) {
    return clocks[at] - (hasNews ? newsAges[at] : 0);
  }

  /** For each record that has news, in their order: its place, above how old the news is. */
  public long[] allNews() {
    long[] all = new long[count == 0 ? 0 : columns.newsGaps.count];
    long place = 0;
    for (int at = 0; at < all.length; at++) {
      place += columns.newsGaps.numbers[at];
      all[at] = place << Integer.SIZE | newsAges[(int) place];
    }
    return all;
  }

  public @Nullable Shape shape(int at) {
    return shapeIndex(at) < 0 ? null : shapes.get(shapeIndex(at));
  }

  /** The shape's number in this reader, from 0; -1 if there is none. */
  public int shapeIndex(int at) {
    return Form.shape(forms[at]) - 1;
  }

  /** The place of the record's first field among the {@link #values}. */
  public int fieldsPlace(int at) {
    return fieldPlaces[at];
  }

  /** The number of the record's actor in this batch, from 0. */
  public int actor(int at) {
    return actors[at];
  }

  public int actorCount() {
    return actorCount;
  }

  /** The place of an actor's first record in this batch. */
  public int definedAt(int actor) {
    return definedAt[actor];
  }

  /** The place of an actor's id among the {@link #values}. Any ancestry is just before it. */
  public int idPlace(int actor) {
    return fieldPlaces[definedAt[actor]] - 1;
  }

  /**
   * Tells an actor from others of its name: a persistent one's {@link Actor#identity}, and any
   * other's first record. It is 0 for entities and threads.
   */
  public long identity(int actor) {
    return identities[actor];
  }
}
