package io.causeline.engine.slice;

import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.slice.Mesh.Kind;
import io.causeline.engine.slice.Mesh.Message;
import io.causeline.report.NodeState;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** One process's part in a way of dividing the work. Slices are numbered from 0. */
abstract class Division implements PieceSource {
  static final int SLICES_BACK_MAX = 6;
  static final int COPIES = 3;

  record Held(BatchHeader header, byte[] bytes) implements Piece {}

  final Mesh mesh;

  /** What this process has linked of late, by slice. */
  final TreeMap<Integer, Linked> linked = new TreeMap<>();

  /** For each share of a slice whose cells this process has sent. */
  final List<Integer> rounds = new ArrayList<>();

  long messages;

  private final Plan plan = new Plan();
  private final RecordTypes types = new RecordTypes();
  private final Linker linker = new Linker(types, Long.MAX_VALUE / 4);
  private final List<Message> early = new ArrayList<>();

  Division(Mesh mesh, RuleEdition rules) {
    this.mesh = mesh;
    plan.install(rules);
  }

  /** Takes the batches of this process's own nodes, at the end of their slice. */
  abstract void begin(int slice, List<Held> own);

  /** Returns false if the message must wait until more has been linked. */
  abstract boolean tryToHandle(Message message);

  /** How many messages of cells each process gets for one slice. */
  abstract int cellMessages();

  void handle(Message message) {
    if (!tryToHandle(message)) {
      early.add(message);
    }
  }

  void retryEarly() {
    List<Message> waiting = List.copyOf(early);
    early.clear();
    waiting.forEach(this::handle);
  }

  static ByteWriter write(List<Held> pieces) {
    ByteWriter out = new ByteWriter(pieces.stream().mapToInt(it -> it.bytes.length + 5).sum() + 1);
    pieces.forEach(piece -> out.blob(piece.bytes));
    return out;
  }

  /** {@code kept} is how many of this process's shares may still be asked about. */
  Linked link(int slice, List<Held> pieces, int kept) {
    List<Piece> sorted = new ArrayList<>(pieces);
    sorted.sort(
        Comparator.comparingInt((Piece piece) -> piece.header().node())
            .thenComparingLong(piece -> piece.header().number()));
    long latest = sorted.stream().mapToLong(it -> it.header().latest()).max().orElse(0);
    long earlier = sorted.stream().mapToLong(it -> it.header().latestEarlier()).max().orElse(0);
    long number = sorted.get(0).header().slice();
    var extent = new Extent(number, number, IntList.of(), latest, earlier, new long[0]);
    Records records =
        linked.size() > kept && isDone(linked.firstKey())
            ? linked.pollFirstEntry().getValue().records()
            : new Records(types);
    Linked share =
        linker.link(
            new Sealed(extent, sorted, List.of(), 0),
            new PieceTable(sorted),
            records,
            plan,
            this,
            true);
    linked.put(slice, share);
    messages += share.messages();
    return share;
  }

  abstract boolean isDone(int slice);

  /** Sends each key's cells, and its receives that came late, to the key's owner. */
  void sendCells(int slice, Linked share, List<LongArrayList> late, int roundsTaken) {
    rounds.add(roundsTaken);
    ByteWriter[] lateByOwner = new ByteWriter[mesh.size];
    Arrays.setAll(lateByOwner, unused -> new ByteWriter());
    for (LongArrayList words : late) {
      for (int at = 0; at < words.size(); at += 4) {
        lateByOwner[Keys.partition(words.getLong(at)) % mesh.size].words(words.elements(), at, 4);
      }
    }
    for (int owner = 0; owner < mesh.size; owner++) {
      int words = 0;
      for (int partition = owner; partition < Keys.PARTITIONS; partition += mesh.size) {
        words += share.cells()[partition].length;
      }
      ByteWriter out = new ByteWriter(Long.BYTES * words + lateByOwner[owner].size() + 16);
      out.varint(words);
      for (int partition = owner; partition < Keys.PARTITIONS; partition += mesh.size) {
        out.words(share.cells()[partition], 0, share.cells()[partition].length);
      }
      mesh.send(owner, Kind.CELLS, slice, out.raw(lateByOwner[owner]));
    }
  }

  static ByteReader read(Message message) {
    return new ByteReader(message.body());
  }

  @Override
  public PieceIndex index() {
    throw new IllegalStateException("no piece is ever lost");
  }

  @Override
  public boolean fetchMissing(long slice, List<NodeState> missing) {
    return true;
  }

  @Override
  public long retentionMicros() {
    return Long.MAX_VALUE / 4;
  }
}
