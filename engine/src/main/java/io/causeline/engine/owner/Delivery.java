package io.causeline.engine.owner;

import io.causeline.engine.loss.Loss;
import io.causeline.engine.loss.RecentStates;
import io.causeline.engine.loss.UnmonitoredWrites;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.IdRanges;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Renumbering;
import io.causeline.engine.protocol.Request;
import io.causeline.engine.state.SteppedActors;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.Definitions;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One slice's cells for some partitions, as they came from the slice's owner. */
final class Delivery {
  /** A partition has first receives, cells and edges. */
  private static final int ARRAYS = 3;

  private static final int ANNOUNCEMENT_BYTES = 200;

  /** By so much the clocks' errors of a large fleet vary from slice to slice. */
  private static final int ERROR_GROWTH_MAX = 10_000;

  final Request.Purpose purpose;
  final Outline outline;
  final long partitions;
  final String from;

  /** No clock falls along a path in this slice, unless the skew is more than this. */
  final long noFallWithin;

  /** The sends that it may have received, without telling their keys. */
  final IdRanges untoldSends;

  /** The most bytes that one partition has in it. */
  final int largestPart;

  final byte[] message;
  private final boolean lacksNothing;
  private final byte[] renumberingBytes;
  private final int[] offsets = new int[ARRAYS * Keys.PARTITIONS + 1];
  private @Nullable Renumbering renumbering;
  private @Nullable Definitions<RecordType> renumberedFor;

  /** The version of the rules then. An edit may give a slot's number to another. */
  private int renumberedAt;

  private @Nullable SteppedActors stepped;

  /** Until when its recoveries show a writer with no agent, or 0. */
  final UnmonitoredWrites unmonitored = new UnmonitoredWrites();

  /** These three are {@link JournalWriters}'s. */
  RecentStates.@Nullable Finding recoveries;

  int loansHeeded;
  boolean writersAreAsked;

  /** The recovered states whose writes the archives have shown. */
  final LongSet writesFound = new LongOpenHashSet(0);

  /** Whether its outline has gone to the gaps and the counts. */
  boolean noted;

  /** Whether {@link KeptCells} has it. */
  boolean kept;

  Delivery(String from, ByteReader in, OwnNames names) {
    this.from = from;
    message = in.bytes();
    purpose = in.oneOf(Request.Purpose.values());
    outline = names.resolve(Outline.read(in));
    renumberingBytes = in.blob();
    noFallWithin = in.signed();
    partitions = in.int64();
    untoldSends = IdRanges.read(in);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      for (int array = 0; array < ARRAYS; array++) {
        offsets[ARRAYS * partition + array] = in.position();
        in.skip(has(partition) ? wordCount(in) * Long.BYTES : 0);
      }
    }
    offsets[ARRAYS * Keys.PARTITIONS] = in.position();
    int largest = 0;
    for (int array = 0; array < ARRAYS * Keys.PARTITIONS; array += ARRAYS) {
      largest = Math.max(largest, offsets[array + ARRAYS] - offsets[array]);
    }
    largestPart = largest;
    lacksNothing = lacksNothing(outline);
  }

  private static boolean lacksNothing(Outline outline) {
    boolean whole = outline.extent().whole() && outline.silences().nodes().isEmpty();
    for (Announcement announcement : outline.announcements()) {
      whole = whole && Loss.of(announcement).isEmpty();
    }
    return whole;
  }

  /**
   * Whether it may be taken together with the slice that begins a group. Nothing that it says must
   * put a verdict in doubt which the slices before it would have given.
   */
  boolean mayJoin(Delivery first) {
    return lacksNothing
        && first.lacksNothing
        && unmonitored.latest() == 0
        && outline.extent().lastSlice() == slice()
        && outline.rulesVersion() == first.outline.rulesVersion()
        && outline.clockErrors().worst() <= first.outline.clockErrors().worst() + ERROR_GROWTH_MAX;
  }

  /** Reads the length of the next array of words. */
  static int wordCount(ByteReader in) {
    long count = in.int64();
    if (count < 0 || count > in.remaining() / Long.BYTES) {
      throw new WireException("input ends too early");
    }
    return (int) count;
  }

  boolean has(int partition) {
    return (partitions & 1L << partition) != 0;
  }

  long slice() {
    return outline.extent().slice();
  }

  /** What it takes on the heap. */
  int bytes() {
    return message.length + ANNOUNCEMENT_BYTES * outline.announcements().size();
  }

  /**
   * Call it on the owner's thread, once that has the slice's rules. Returns true the first time.
   */
  boolean readRenumbering(Definitions<RecordType> types, Plan plan) {
    boolean first = renumbering == null;
    if (!types.equals(renumberedFor) || renumberedAt != plan.edition().version()) {
      renumberedAt = plan.edition().version();
      renumberedFor = types;
      renumbering = Renumbering.read(new ByteReader(renumberingBytes), types, plan);
    }
    return first;
  }

  Renumbering renumbering() {
    return Objects.requireNonNull(renumbering);
  }

  ByteReader firstReceivesOf(int partition) {
    return at(ARRAYS * partition);
  }

  ByteReader cellsOf(int partition) {
    return at(ARRAYS * partition + 1);
  }

  ByteReader edgesOf(int partition) {
    return at(ARRAYS * partition + 2);
  }

  private ByteReader at(int array) {
    return new ByteReader(message).reset(message, offsets[array]);
  }

  /** The fingerprints of the actors that have stepped. Any thread may ask. */
  synchronized SteppedActors stepped() {
    if (stepped == null) {
      stepped = new SteppedActors(outline);
    }
    return stepped;
  }
}
