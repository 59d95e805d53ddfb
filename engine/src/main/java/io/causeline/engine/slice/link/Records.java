package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.BatchReader;
import io.causeline.wire.batch.BatchValues;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The decoded records of some pieces of a slice, by position, in arrays that are used again.
 *
 * <pre>
 * 0  clock (52 bits) | cause's index (12)      0 where a piece could not be read
 * 1  cause
 * 2  previous
 * 3  type (20) | actor's number (28) | kind (4) | {@link #links} (6)
 * </pre>
 */
public final class Records {
  // The flags of a record's links. The index is that of its cause.
  static final int ON_STRAND = 1;
  static final int HAS_CAUSE = 2;
  static final int HAS_PREVIOUS = 4;
  static final int HAS_UNKNOWN = 8;
  static final int INDEX_IS_ZERO = 16;
  static final int INDEX_IS_OWN = 32;
  static final int LINKS = 64;

  private static final int WORDS = 4;
  private static final int ACTOR_SHIFT = RecordTypes.BITS;
  private static final int ACTOR_MASK = (1 << 28) - 1;
  private static final int KIND_SHIFT = 48;
  private static final int LINKS_SHIFT = 52;
  private static final int OFFSET_BITS = 23;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final RecordKind[] KINDS = RecordKind.values();

  public final RecordTypes types;

  /** Only a linker fills it. */
  final Hops hops = new Hops();

  public PieceTable table = new PieceTable(List.of());

  /** By piece; null for those that are not decoded here. */
  private @Nullable BatchValues[] values = new BatchValues[0];

  /** By piece, as {@link BatchReader#allNews}. */
  private long[][] news = new long[0][];

  private int first;
  private long[] words = new long[0];

  /** The step, above the place of the record's fields among its piece's values. */
  private long[] stepsAndOffsets = new long[0];

  /** How far ahead the next record of the same order lies, if that is in the same piece. */
  private int[] nexts = new int[0];

  /** Two words for each actor of each piece: its identity, and its piece above its id's place. */
  private long[] actors = new long[64];

  /** So many slices back, a cause is still worth following. */
  int reach = OpenWitnesses.USUAL_REACH;

  private int actorCount;
  private int firstPiece;
  private long pieceBytes;

  /** Whether any record reads a journal or a topic. */
  boolean hasReads;

  public Records(RecordTypes types) {
    this.types = types;
  }

  /** Empties this for the pieces in {@code from..to-1}. */
  public void reset(PieceTable pieces, int from, int to) {
    hasReads = false;
    table = pieces;
    firstPiece = from;
    first = pieces.starts[from];
    values = new BatchValues[to - from];
    news = new long[to - from][];
    actorCount = 0;
    pieceBytes = 0;
    int count = pieces.starts[to] - first;
    if (nexts.length < count) {
      int room = to - from == 1 ? count : count + count / 8;
      words = new long[Math.multiplyExact(room, WORDS)];
      stepsAndOffsets = new long[room];
      nexts = new int[room];
    }
  }

  /** Takes the records of a table of one piece as that piece of a larger table. */
  public void moveTo(PieceTable larger, int piece) {
    table = larger;
    firstPiece = piece;
    first = larger.starts[piece];
    for (int actor = 0; actor < actorCount; actor++) {
      actors[2 * actor + 1] |= (long) piece << OFFSET_BITS;
    }
  }

  public long heapBytes() {
    return hops.heapBytes() + pieceBytes + 44L * nexts.length + 8L * actors.length;
  }

  void setPiece(int piece, BatchValues itsValues, long[] itsNews) {
    values[piece - firstPiece] = itsValues;
    news[piece - firstPiece] = itsNews;
    pieceBytes += itsValues.heapBytes() + (long) Long.BYTES * itsNews.length;
  }

  int actorCount() {
    return actorCount;
  }

  int addActor(long identity, int piece, int idPlace) {
    if (2 * actorCount == actors.length) {
      actors = Arrays.copyOf(actors, 2 * actors.length);
    }
    actors[2 * actorCount] = identity;
    actors[2 * actorCount + 1] = (long) piece << OFFSET_BITS | idPlace;
    return actorCount++;
  }

  /** The part of a record's last word that all records of its form have in common. */
  static long formWord(BatchReader from, int place, long cause, RecordType type) {
    long previous = from.previous(place);
    boolean hasIndex = from.storesCauseIndex(place);
    long links =
        (from.onStrand(place) ? ON_STRAND : 0)
            | (Stamp.isRecord(cause) ? HAS_CAUSE : 0)
            | (Stamp.isRecord(previous) ? HAS_PREVIOUS : 0)
            | (Stamp.isUnknown(cause) || previous == Stamp.UNKNOWN ? HAS_UNKNOWN : 0)
            | (!hasIndex && from.causeIndex(place) == 0 ? INDEX_IS_ZERO : 0)
            | (!hasIndex && from.causeIndex(place) == Stamp.OWN ? INDEX_IS_OWN : 0);
    return type.number | (long) type.kind.ordinal() << KIND_SHIFT | links << LINKS_SHIFT;
  }

  void put(int position, BatchReader from, int place, long cause, long formWord, int actor) {
    int at = (position - first) * WORDS;
    words[at] = Stamp.tick(from.clock(place), from.causeIndex(place));
    words[at + 1] = cause;
    words[at + 2] = from.previous(place);
    words[at + 3] = formWord | (long) actor << ACTOR_SHIFT;
    stepsAndOffsets[position - first] = from.step(place) << OFFSET_BITS | from.fieldsPlace(place);
    nexts[position - first] = 0;
  }

  public void putMissing(int from, int to) {
    Arrays.fill(words, (from - first) * WORDS, (to - first) * WORDS, 0);
  }

  void setNext(int position, int next) {
    nexts[position - first] = next - position;
  }

  private long word(int position, int word) {
    return words[(position - first) * WORDS + word];
  }

  public boolean has(int position) {
    return word(position, 0) != 0;
  }

  public long clock(int position) {
    return Stamp.clock(word(position, 0));
  }

  public int causeIndex(int position) {
    return Stamp.index(word(position, 0));
  }

  public long cause(int position) {
    return word(position, 1);
  }

  public long previous(int position) {
    return word(position, 2);
  }

  /** {@link PieceTable#ELSEWHERE} unless it is in the same piece. */
  public int next(int position) {
    int ahead = nexts[position - first];
    return ahead == 0 ? PieceTable.ELSEWHERE : position + ahead;
  }

  int typeNumber(int position) {
    return Cell.type(word(position, 3));
  }

  public RecordType type(int position) {
    return types.get(typeNumber(position));
  }

  public RecordKind kind(int position) {
    return KINDS[(int) (word(position, 3) >>> KIND_SHIFT) & 15];
  }

  public boolean onStrand(int position) {
    return (links(position) & ON_STRAND) != 0;
  }

  int links(int position) {
    return linksOf(form(position));
  }

  /** Its last word, for loops that need several parts of it. */
  long form(int position) {
    return word(position, 3);
  }

  static int linksOf(long form) {
    return (int) (form >>> LINKS_SHIFT) & LINKS - 1;
  }

  /** Its actor's number, above a bit that is set if it is on a strand. */
  static int orderOf(long form) {
    return actorNumberOf(form) << 1 | linksOf(form) & ON_STRAND;
  }

  /** An actor has a number in each piece that it has records in. */
  public int actorNumber(int position) {
    return actorNumberOf(form(position));
  }

  private static int actorNumberOf(long form) {
    return (int) (form >>> ACTOR_SHIFT) & ACTOR_MASK;
  }

  long actor(int position) {
    return actorOf(form(position));
  }

  long actorOf(long form) {
    return actors[2 * actorNumberOf(form)];
  }

  long step(int position) {
    return stepsAndOffsets[position - first] >> OFFSET_BITS;
  }

  public int piece(int position) {
    return (int) (actors[2 * actorNumber(position) + 1] >>> OFFSET_BITS);
  }

  public long id(int position) {
    return table.id(position);
  }

  /** The {@link io.causeline.wire.Keys#code} of the actor's id. */
  public long idCode(int position) {
    return valuesOf(position).code(idPlace(position));
  }

  /** Many causes are timers of long ago, which no witness needs. */
  boolean mayFind(long earlierRecord) {
    return table.seemsWithin(earlierRecord, reach);
  }

  /** The code that stands for the actor's id, where {@link #idCode} only finds it. */
  long secretIdCode(int position) {
    return type(position).idCodes.of(valuesOf(position), idPlace(position));
  }

  long fieldCode(int position, int field) {
    return valuesOf(position).code(fieldsPlace(position) + field);
  }

  /** 0 unless it is a whole number. */
  long wholeField(int position, int field) {
    return valuesOf(position).whole(fieldsPlace(position) + field, 0);
  }

  public boolean fieldIsOrHas(int position, int field, long code) {
    return valuesOf(position).isOrHas(fieldsPlace(position) + field, code);
  }

  public @Nullable Object actorId(int position) {
    return valuesOf(position).get(idPlace(position));
  }

  /** Null unless its role has one. */
  public @Nullable Object ancestry(int position) {
    return type(position).role.hasAncestry() ? valuesOf(position).get(idPlace(position) - 1) : null;
  }

  public @Nullable Object field(int position, int field) {
    return valuesOf(position).get(fieldsPlace(position) + field);
  }

  int idPlace(int position) {
    return (int) actors[2 * actorNumber(position) + 1] & OFFSET_MASK;
  }

  int fieldsPlace(int position) {
    return (int) stepsAndOffsets[position - first] & OFFSET_MASK;
  }

  /** {@code scratch} is for its own use. */
  public Vertex vertex(int position, ByteWriter scratch) {
    Vertex record =
        new Vertex(
            id(position), clock(position), type(position), onStrand(position), actor(position));
    record.step = step(position);
    record.cause = cause(position);
    record.causeIndex = causeIndex(position);
    record.previous = previous(position);
    record.newsAge = newsAge(position);
    scratch.clear();
    copyValues(position, scratch);
    if (record.type.role.hasAncestry()) {
      valuesOf(position).copy(idPlace(position) - 1, scratch);
    }
    record.setValues(scratch.toArray());
    return record;
  }

  private int newsAge(int position) {
    int piece = piece(position);
    long[] all = news[piece - firstPiece];
    long place = (long) position - table.starts[piece];
    int found = Arrays.binarySearch(all, place << Integer.SIZE);
    int at = found < 0 ? ~found : found;
    return at < all.length && all[at] >>> Integer.SIZE == place ? (int) all[at] : 0;
  }

  /** Appends the actor's id and the fields. */
  void copyValues(int position, ByteWriter out) {
    BatchValues from = valuesOf(position);
    from.copy(idPlace(position), out);
    int count = type(position).fields().size();
    for (int field = 0; field < count; field++) {
      from.copy(fieldsPlace(position) + field, out);
    }
  }

  BatchValues valuesOf(int position) {
    return Objects.requireNonNull(values[piece(position) - firstPiece]);
  }
}
