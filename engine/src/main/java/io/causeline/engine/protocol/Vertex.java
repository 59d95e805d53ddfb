package io.causeline.engine.protocol;

import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.RecordType;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A record, with its place in the graph of events. */
public final class Vertex {
  /** The order in which a node made its records, and between nodes that of their clocks. */
  public static final Comparator<Vertex> BY_CLOCK =
      (one, other) ->
          one.clock != other.clock
              ? Long.compare(one.clock, other.clock)
              : Long.compare(one.id, other.id);

  public static final long UNKNOWN_STEP = Long.MIN_VALUE;

  private static final byte[] NO_VALUES = new byte[0];
  private static final int WORTH_SHORTENING = 128;

  public final long id;
  public final long clock;

  /** That of an undecided record changes once, when it is confirmed. */
  public RecordType type;

  public final boolean onStrand;

  /** Equal for all records of one actor and its continuations. {@link Identities} has more. */
  public final long actor;

  /**
   * The step that the actor had reached. It is negative for a continuation that ran during a
   * tentative step: the distance back to that step's record, whose outcome has the number.
   */
  public long step;

  public long cause = Stamp.UNKNOWN;
  public int causeIndex;
  public long previous = Stamp.UNKNOWN;

  /**
   * How long before its clock its {@linkplain io.causeline.wire.batch.BatchWriter#news news} lies.
   */
  public int newsAge;

  /** In a reply, the slice in which all records that follow this one were found; otherwise 0. */
  public long followedIn;

  /** The actor's id, the fields and any ancestry, as batches have them. */
  byte[] values = NO_VALUES;

  /** By place among the values, the text that is left of each collection after {@link #shorten}. */
  Map<Integer, String> shortened = Map.of();

  public Vertex(long id, long clock, RecordType type, boolean onStrand, long actor) {
    this.id = id;
    this.clock = clock;
    this.type = type;
    this.onStrand = onStrand;
    this.actor = actor;
  }

  public void setValues(byte[] encoded) {
    values = encoded;
  }

  /**
   * Keeps of each collection only what a chain shows, and makes it unreadable otherwise. Each of
   * its elements can be a key, and each key fetches its own copy of the record.
   */
  public void shorten() {
    if (values.length < WORTH_SHORTENING || type.fields().stream().noneMatch(Elements::areReadBy)) {
      return;
    }
    shortened = new TreeMap<>();
    ByteReader in = new ByteReader(values);
    ByteWriter out = new ByteWriter(64);
    for (int place = 0; in.remaining() > 0; place++) {
      int start = in.position();
      Object collection = Values.readShownCollection(in);
      if (collection == null) {
        out.raw(values, start, in.position() - start);
      } else {
        Values.write(out, Values.UNREADABLE);
      }
      if (collection instanceof String text) {
        shortened.put(place, text);
      }
    }
    values = out.toArray();
  }

  /** The {@link #values} as reports have them, where a collection is one text. */
  public @Nullable Object[] shownValues() {
    @Nullable Object[] shown = values();
    Arrays.setAll(shown, place -> Elements.shown(shown[place]));
    shortened.forEach((place, text) -> shown[place] = text);
    return shown;
  }

  /** About what it takes, with its places in a reply and a graph. */
  public int heapBytes() {
    int bytes = 128 + values.length;
    for (String text : shortened.values()) {
      bytes += 128 + text.length();
    }
    return bytes;
  }

  public RecordKind kind() {
    return type.kind;
  }

  public int node() {
    return Stamp.node(id);
  }

  public boolean receivesMessage() {
    return Stamp.isRecord(cause) && causeIndex != Stamp.OWN;
  }

  /** Whether this is a stream's step that may not cause a later record, although that names it. */
  public boolean hidesCausesFrom(Vertex later) {
    return type.hidesCauses()
        && !(later.type.isForElement() && later.cause == id && later.causeIndex == Stamp.OWN);
  }

  /** Whether both are of one actor in one actor system, so that their ids give their order. */
  public boolean sharesHomeWith(Vertex other) {
    return actor == other.actor && node() == other.node();
  }

  /**
   * Whether its news shows that none of its actor's earlier records follows an event.
   *
   * @param earliest nothing with a lower clock follows that event
   */
  public boolean hadNotHeardOf(Vertex event, long earliest) {
    return newsAge != 0
        && clock - newsAge < earliest
        && !event.mayBeInOrderOf(this)
        && !type.hidesCauses();
  }

  /** Whether this may lie in the own order of another record's actor, on that one's node. */
  public boolean mayBeInOrderOf(Vertex record) {
    if (onStrand || node() != record.node()) {
      return false;
    }
    // One actor's identity changes with the form of its id, and its kind while it is set up.
    Role one = type.role;
    Role other = record.type.role;
    return one.provisional()
        || other.provisional()
        || Identities.namesakes(actor) == Identities.namesakes(record.actor)
        || (one.kind().equals(other.kind())
            ? !one.idComparable() || !one.equals(other)
            : one.lacksKind() || other.lacksKind());
  }

  /** Equal for all records that may be of one actor. */
  public long namesakes() {
    return type.role.outlivesIncarnations() ? Identities.namesakes(actor) : actor;
  }

  /** Of a journal's mark: the code of its state, which may be {@link Keys#UNREADABLE}. */
  public long state() {
    return Keys.code(values()[1]);
  }

  /** The keys by which a question about incarnations may find it. */
  public LongList keys() {
    LongList keys = new LongArrayList(3);
    if (type.describesLife()) {
      keys.add(Identities.livesKey(actor));
    }
    if (type.role.outlivesIncarnations() && !onStrand) {
      keys.add(Identities.activityKey(actor));
    }
    if (type.mark().hasJournalState()) {
      keys.add(state());
    }
    if (CrossingRecord.isIndexed(type)) {
      new CrossingRecord(this).addKeys(keys);
    }
    if (type.isOfName()) {
      NameRecord.keys(type.freesName(), this, keys::add);
    }
    return keys;
  }

  /** Whether an order may come to this with no message, from something of that time or later. */
  public boolean takesOverSince(long time) {
    return type.findsNameFree() ? NameRecord.until(this) >= time : type.takesOver();
  }

  public @Nullable Object actorId() {
    return values.length == 0 ? Values.UNREADABLE : Values.read(new ByteReader(values));
  }

  /** As {@code thing/s161/pa} for an entity's descendant. Null for any other, or a withheld id. */
  public @Nullable String path() {
    ByteReader in = new ByteReader(values);
    for (int left = 1 + type.fields().size(); left > 0 && in.remaining() > 0; left--) {
      Values.skip(in);
    }
    Object ancestry = in.remaining() > 0 ? Values.read(in) : Values.UNREADABLE;
    return ancestry == Values.UNREADABLE
        ? null
        : type.role.under() + "/" + ancestry + "/" + actorId();
  }

  /** The actor's id, and then one value for each field. */
  public @Nullable Object[] values() {
    ByteReader in = new ByteReader(values);
    @Nullable Object[] read = new Object[1 + type.fields().size()];
    for (int at = 0; at < read.length; at++) {
      read[at] = Values.read(in);
    }
    return read;
  }
}
