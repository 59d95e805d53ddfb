package io.causeline.engine.pieces;

import io.causeline.engine.host.PastSlice;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a slice has all the pieces that it will get. Every verdict waits for that, so keys'
 * owners never see time in which a record may still be on its way: it is either here, or lost.
 */
public final class Sealer {
  /** A piece that is this late is probably not on its way, so other monitors are asked for it. */
  private static final long FETCH_AFTER = Timing.RETRY / 2;

  private final PieceSource source;
  private final PieceIndex index;

  public Sealer(PieceSource source) {
    this.source = source;
    index = source.index();
  }

  /** Null while the slice must wait. A slice with no piece takes the empty ones after it along. */
  public @Nullable Sealed seal(long slice, Situation situation) {
    return situation.rosterTime() < Slices.lastMicro(slice) ? null : seal(slice, situation, true);
  }

  /** The same with the pieces that are here now. It fetches none, and waits for none. */
  public Sealed sealAsHeld(long slice, Situation situation) {
    return Objects.requireNonNull(seal(slice, situation, false));
  }

  private @Nullable Sealed seal(long slice, Situation situation, boolean waits) {
    PastSlice past = source.past(slice);
    long changes = index.changes(slice);
    List<Piece> pieces = index.of(slice);
    Int2LongOpenHashMap latestOfIncomplete = new Int2LongOpenHashMap();
    IntSet complete = completeNodes(slice, pieces, latestOfIncomplete);
    long lastSlice = pieces.isEmpty() ? Slices.endedBy(situation.rosterTime()) : slice;
    long latestEarlier = 0;
    List<NodeState> missing = new ArrayList<>();
    List<BatchHeader> later = new ArrayList<>();
    List<Announcement> foretold = new ArrayList<>();
    Int2LongOpenHashMap endedUnheard = new Int2LongOpenHashMap(0);
    for (NodeState node : situation.roster()) {
      if (wasEndedUnheard(node, slice)) {
        endedUnheard.put(node.id(), node.since());
      }
      if (node.joinedAt() > Slices.lastMicro(slice)) {
        lastSlice = Math.min(lastSlice, Slices.of(node.joinedAt()) - 1);
      } else if (!complete.contains(node.id())) {
        Piece span = index.spanning(node.id(), slice);
        if (span != null && span.header().slice() > slice) {
          lastSlice = Math.min(lastSlice, span.header().slice() - 1);
          later.add(span.header());
        } else if (span != null) {
          lastSlice = Math.min(lastSlice, span.header().lastSliceCovered());
          latestEarlier = Math.max(latestEarlier, latestOfNode(span.header()));
          if (isMisdated(span.header()) && !span.header().last()) {
            foretold.add(absence(span.header(), slice));
          }
        } else if (!hasEndedBefore(node, slice) && past != null && past.hasAllOf(node.id())) {
          lastSlice = Math.min(lastSlice, past.lastSlice());
          latestEarlier = Math.max(latestEarlier, past.latestEarlier());
        } else if (!hasEndedBefore(node, slice)) {
          missing.add(node);
          // A pass that skipped the node's last piece must hear how far its records reach.
          BatchHeader newest = index.newest(node.id());
          if (newest != null && newest.slice() < slice) {
            latestEarlier = Math.max(latestEarlier, latestOfNode(newest));
            foretold.addAll(lastWordOfPeer(newest, slice));
          }
          lastSlice = isSilentIn(node, slice) ? lastSlice : slice;
        }
      }
    }
    if (waits
        && past == null
        && !missing.isEmpty()
        && !mayGoWithout(missing, slice, situation.now())) {
      return null;
    }
    List<Announcement> holes = new ArrayList<>();
    IntStream.Builder silent = IntStream.builder();
    IntSet present = missing.isEmpty() ? IntSet.of() : nodesOf(pieces);
    for (NodeState node : missing) {
      if (wasSilentBefore(node, slice) && !present.contains(node.id())) {
        silent.add(node.id());
        continue;
      }
      long from = Math.max(node.joinedAt(), Slices.firstMicro(slice));
      long to = Math.max(Slices.lastMicro(lastSlice), latestOfIncomplete.get(node.id()));
      if (isSilentIn(node, slice) && hasAllUpToSilence(node, slice)) {
        from = Math.max(from, node.since() + 1);
      }
      from = Math.max(from, vouchedThrough(node.id(), pieces) + 1);
      to = hasEnded(node) ? Math.max(from, Math.min(to, node.since())) : to;
      LossCause cause = past == null ? LossCause.DID_NOT_ARRIVE : past.causeOfLack(node.id());
      holes.add(Announcement.of(Announcement.Kind.MISSING_PIECES, node.id(), from, to, cause));
    }
    IntList lacking = IntImmutableList.toList(missing.stream().mapToInt(NodeState::id));
    for (Piece piece : pieces) {
      BatchHeader header = piece.header();
      if (isMisdated(header) && header.opensSlice() && header.lastSliceCovered() >= slice) {
        foretold.add(absence(header, slice));
      }
    }
    foretold.addAll(lossesIn(slice, lastSlice, later));
    return new Sealed(
        extent(slice, lastSlice, lacking, latestEarlier, pieces),
        pieces,
        holes,
        foretold,
        changes,
        missing.isEmpty() ? 0 : situation.rosterTime(),
        NodeRanges.of(silent.build()),
        endedUnheard);
  }

  /**
   * Every deadline, hand-off and bound of a search goes by the clock, so its records are no use.
   */
  public static boolean isMisdated(BatchHeader header) {
    return header.clockErrorMicros() > Timing.CLOCK_ERROR_MAX;
  }

  /** What a {@linkplain #isMisdated misdated} batch loses. */
  public static Notice.Loss lossOf(BatchHeader misdated) {
    long end = Math.max(misdated.since(), Math.max(misdated.watermark(), misdated.latest()));
    String reason = "its clock may be wrong by " + misdated.clockErrorMicros() / 1_000 + " ms";
    return new Notice.Loss(
        misdated.since(), end, Notice.Scope.ALL, LossCause.of(LossCause.Kind.CLOCK_WRONG, reason));
  }

  private static Announcement absence(BatchHeader header, long slice) {
    long from = Math.max(Slices.firstMicro(slice), header.latestEarlier());
    return Announcement.of(Announcement.Kind.ABSENT, header.node(), from, from);
  }

  /** A monitor may have restarted while it waited here, and no checkpoint has that word. */
  private static List<Announcement> lastWordOfPeer(BatchHeader last, long slice) {
    List<Announcement> words = new ArrayList<>();
    for (Notice notice : last.notices()) {
      if (notice instanceof Notice.Loss loss
          && loss.scope() == Notice.Scope.PEER
          && loss.to() + Timing.RETRY >= Slices.firstMicro(slice)) {
        words.add(Announcement.of(last.node(), loss));
      }
    }
    return words;
  }

  /**
   * A later piece shows that its node has no record in these slices, and it may say why: as that
   * the node had joined, and was not yet recording. In its own slice that would come too late.
   */
  private static List<Announcement> lossesIn(long slice, long lastSlice, List<BatchHeader> later) {
    List<Announcement> losses = new ArrayList<>();
    for (BatchHeader header : later) {
      for (Notice notice : header.notices()) {
        if (notice instanceof Notice.Loss loss
            && loss.from() <= Slices.lastMicro(lastSlice)
            && loss.to() >= Slices.firstMicro(slice)) {
          losses.add(Announcement.of(header.node(), loss));
        }
      }
    }
    return losses;
  }

  /** The ledger may know of a later piece than is here, and one before the silence may be lost. */
  private boolean hasAllUpToSilence(NodeState node, long slice) {
    BatchHeader newest = index.newest(node.id());
    return node.since() <= node.joinedAt()
        || (newest != null && newest.slice() < slice && newest.watermark() >= node.since());
  }

  /** A node's pieces from the slice's start on hold all its records up to this time. */
  private static long vouchedThrough(int node, List<Piece> pieces) {
    BatchHeader before = null;
    for (Piece piece : pieces) {
      BatchHeader header = piece.header();
      if (header.node() == node
          && (before == null ? header.opensSlice() : header.number() == before.number() + 1)) {
        before = header;
      }
    }
    return before == null ? 0 : before.watermark();
  }

  /** A node is complete if it has a run of pieces from the slice's start to its end. */
  private static IntSet completeNodes(long slice, List<Piece> pieces, Int2LongOpenHashMap latest) {
    IntSet complete = new IntOpenHashSet(pieces.size());
    BatchHeader before = null;
    boolean unbroken = false;
    for (Piece piece : pieces) {
      BatchHeader header = piece.header();
      unbroken =
          before == null || before.node() != header.node()
              ? header.opensSlice()
              : unbroken && header.number() == before.number() + 1;
      if (unbroken && header.lastSliceCovered() >= slice) {
        complete.add(header.node());
      } else if (!unbroken) {
        // A piece that is missing before this one may hold records that are later than the slice.
        latest.put(header.node(), header.latestEarlier());
      }
      before = header;
    }
    return complete;
  }

  private boolean mayGoWithout(List<NodeState> missing, long slice, long now) {
    if (missing.stream().allMatch(node -> wasSilentBefore(node, slice))) {
      return true;
    }
    long age = now - Slices.lastMicro(slice);
    return age >= FETCH_AFTER
        && source.fetchMissing(slice, missing)
        && missing.stream().allMatch(node -> sendsNoMore(node, slice, age));
  }

  /** A live node sends its pieces in order, so a much later one shows that this one is lost. */
  private boolean sendsNoMore(NodeState node, long slice, long age) {
    if (node.status() != NodeState.Status.LIVE) {
      return age >= Timing.RETRY;
    }
    BatchHeader newest = index.newest(node.id());
    return newest != null && newest.watermark() >= Slices.lastMicro(slice) + Timing.AGENT_RESENDS;
  }

  private static IntSet nodesOf(List<Piece> pieces) {
    return IntOpenHashSet.toSet(pieces.stream().mapToInt(piece -> piece.header().node()));
  }

  private static boolean wasSilentBefore(NodeState node, long slice) {
    return node.status() == NodeState.Status.SILENT && node.since() < Slices.firstMicro(slice);
  }

  private static boolean isSilentIn(NodeState node, long slice) {
    return node.status() == NodeState.Status.SILENT && node.since() < Slices.lastMicro(slice);
  }

  private boolean wasEndedUnheard(NodeState node, long slice) {
    if (node.status() != NodeState.Status.GONE || node.since() >= Slices.lastMicro(slice)) {
      return false;
    }
    BatchHeader newest = index.newest(node.id());
    return newest == null || newest.watermark() < node.since() - Timing.AGENT_RESENDS;
  }

  private static boolean hasEndedBefore(NodeState node, long slice) {
    return hasEnded(node) && node.since() + 1 < Slices.firstMicro(slice);
  }

  private static boolean hasEnded(NodeState node) {
    return node.status() == NodeState.Status.EXITED || node.status() == NodeState.Status.GONE;
  }

  /** A pass that went without the piece has not heard of its lost records either. */
  private static long latestOfNode(BatchHeader header) {
    long latest = Math.max(header.latest(), header.latestEarlier());
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Loss loss) {
        latest = Math.max(latest, Math.min(loss.to(), header.watermark()));
      }
    }
    return latest;
  }

  private static Extent extent(
      long slice, long lastSlice, IntList lacking, long latestOfSpans, List<Piece> pieces) {
    LongArrayList runs = new LongArrayList();
    long latest = 0;
    long latestEarlier = latestOfSpans;
    int node = 0;
    for (Piece piece : pieces) {
      BatchHeader header = piece.header();
      latest = Math.max(latest, header.latest());
      if (header.node() != node) {
        latestEarlier = Math.max(latestEarlier, header.latestEarlier());
      }
      node = header.node();
      if (header.records() > 0) {
        runs.add(Stamp.record(node, header.firstSeq()));
        runs.add(header.records());
      }
    }
    return new Extent(slice, lastSlice, lacking, latest, latestEarlier, runs.toLongArray());
  }
}
