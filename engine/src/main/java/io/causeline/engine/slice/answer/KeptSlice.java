package io.causeline.engine.slice.answer;

import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.IdRanges;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Request;
import io.causeline.engine.slice.link.ClockFalls;
import io.causeline.engine.slice.link.Linked;
import io.causeline.engine.slice.link.OpenWitnesses;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.RecordFinder;
import io.causeline.engine.slice.link.Records;
import io.causeline.engine.slice.link.SliceCells;
import io.causeline.engine.slice.link.UnreceivedEvents;
import io.causeline.report.NodeState;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sealed slice that this monitor answers for. Its pieces are on disk. What was made from them
 * stays in memory for as long as it is worth its room, and can be made again.
 */
public final class KeptSlice {
  /** A partition has first receives, cells and edges. */
  private static final int ARRAYS = 3;

  public final Sealed sealed;
  public final PieceTable table;
  public IntList lacking;

  /** A piece that a question has found to be gone from this monitor. Another may have it. */
  public @Nullable Piece lostPiece;

  public boolean beingLinked;

  /** Whether its cells have outgrown a share of the {@code Linkers}' room. */
  public boolean needsAllRoom;

  public boolean counted;
  public boolean archived;

  /** Linking is not tried again before this time. */
  public long notBefore;

  public long sealedAt;

  /** The latest roster in which the nodes that it lacks stood as they did when it was sealed. */
  public List<NodeState> roster = List.of();

  public long usedAt;
  public @Nullable RecordFinder index;

  /** All records, while the slice is new. */
  public @Nullable Records records;

  /** Single pieces, decoded for questions, which several threads may answer at once. */
  public final Map<Integer, Records> decodedPieces = new ConcurrentHashMap<>();

  /** Whether a question has read one of them since the last tidying, and when that last was so. */
  volatile boolean piecesWereRead;

  long piecesReadAt;

  public byte @Nullable [] outline;
  SliceCells cells = SliceCells.NONE;
  long[][] edges = new long[0][];
  long cellBytes;

  /** As bits, the partitions whose cells have been sent since it was linked. */
  private long partitionsSent;

  /** Whether the cells are held back for the {@code WitnessExchange}. */
  public boolean awaitsWitnesses;

  /** It is kept a while longer than the cells are, or made again for the slices that ask. */
  public @Nullable ClockFalls falls;

  /** The cells that the exchange has added to, and by partition the receives that it has found. */
  private SliceCells lateCells = SliceCells.NONE;

  private LongArrayList[] lateReceives = new LongArrayList[0];
  private IdRanges untoldSends = IdRanges.ALL;

  /** It is kept for as long as {@link #records} are. */
  public UnreceivedEvents unreceived = UnreceivedEvents.NONE;

  long linkedAt;

  private record Sending(Request request, long at) {}

  private final Map<String, Sending> lastSent = new HashMap<>();

  public KeptSlice(Sealed sealed) {
    this.sealed = sealed;
    table = new PieceTable(sealed.pieces());
    lacking = sealed.extent().lacking();
  }

  public long number() {
    return sealed.extent().slice();
  }

  public void take(Linked linked, long now) {
    records = linked.records();
    outline = linked.outline();
    cells = linked.cells();
    edges = linked.edges();
    cellBytes = linked.cellBytes();
    unreceived = linked.unreceived();
    falls = linked.falls();
    linkedAt = now;
    partitionsSent = 0;
  }

  public void takeFalls(Linked linked, long now) {
    falls = linked.falls();
    linkedAt = now;
  }

  public void takeLate(OpenWitnesses witnesses) {
    lateCells = witnesses.cells.plus(witnesses.effects.cells).close();
    lateReceives = witnesses.lateReceives();
    untoldSends = witnesses.untoldSends();
  }

  void dropCells() {
    lateCells = SliceCells.NONE;
    outline = null;
    cells = SliceCells.NONE;
    edges = new long[0][];
    lateReceives = new LongArrayList[0];
    lastSent.clear();
    cellBytes = 0;
  }

  /** A request that is repeated often crosses its answer, which is too large to send twice. */
  public boolean wasJustSent(String monitor, Request request, long now) {
    Sending last = lastSent.get(monitor);
    return last != null && last.request.equals(request) && now - last.at < Timing.QUICK_RETRY;
  }

  public void noteSent(String monitor, Request request, long now) {
    lastSent.put(monitor, new Sending(request, now));
    partitionsSent |= request.partitions();
  }

  boolean wasSentInFull() {
    return Long.bitCount(partitionsSent) >= edges.length;
  }

  /** Returns null if the cells have been dropped. */
  public byte @Nullable [] cellsMessage(Request request) {
    if (outline == null || falls == null) {
      return null;
    }
    int[] wanted =
        IntStream.range(0, edges.length)
            .filter(at -> (request.partitions() & 1L << at) != 0)
            .toArray();
    ByteWriter head = Messages.begin(new ByteWriter(outline.length + 32), Messages.Part.CELLS);
    head.int8(request.purpose().ordinal()).raw(outline, 0, outline.length);
    head.signed(falls.noneWithin()).int64(request.partitions());
    untoldSends.write(head);
    // The message is large, so it is made in its exact size and never copied.
    int size = head.size();
    for (int partition : wanted) {
      int words = lateReceives[partition].size() + cellWords(partition) + edges[partition].length;
      size += (ARRAYS + words) * Long.BYTES;
    }
    ByteWriter out = new ByteWriter(size).raw(head);
    for (int partition : wanted) {
      LongArrayList receives = lateReceives[partition];
      out.int64(receives.size()).words(receives.elements(), 0, receives.size());
      cells.write(partition, out.int64(cellWords(partition)));
      lateCells.write(partition, out);
      out.int64(edges[partition].length).words(edges[partition], 0, edges[partition].length);
    }
    return out.bytes();
  }

  private int cellWords(int partition) {
    return cells.wordCount(partition) + lateCells.wordCount(partition);
  }

  /**
   * Whether a node that it lacks has returned or ended, whose pieces may have gone to other
   * monitors. After a restore, a node of its time can also be listed again.
   */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  public boolean aSilenceHasEnded(List<NodeState> latest) {
    if (latest != roster
        && (joinedByItsEnd(latest) > joinedByItsEnd(roster)
            || !lackedAndSilent(latest).containsAll(lackedAndSilent(roster)))) {
      return true;
    }
    roster = latest;
    return false;
  }

  private long joinedByItsEnd(List<NodeState> nodes) {
    long end = Slices.lastMicro(number());
    return nodes.stream().filter(node -> node.joinedAt() <= end).count();
  }

  private IntSet lackedAndSilent(List<NodeState> nodes) {
    IntSet lacked = new IntOpenHashSet(sealed.extent().lacking());
    return IntOpenHashSet.toSet(
        nodes.stream()
            .filter(node -> node.status() == NodeState.Status.SILENT)
            .mapToInt(NodeState::id)
            .filter(lacked::contains));
  }
}
