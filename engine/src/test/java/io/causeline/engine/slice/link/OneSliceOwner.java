package io.causeline.engine.slice.link;

import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Request;
import io.causeline.engine.slice.SliceOwner;
import io.causeline.engine.slice.stored.ArchiveKeeper;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.coverage.Reviews;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.FinishedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One node's slices, whose one owner links only when the test lets it. */
abstract class OneSliceOwner implements PieceSource, Post, Owners {
  static final long FIRST = 10_000;
  static final long START = Slices.firstMicro(FIRST);

  private final PieceIndex index = new PieceIndex();
  final EngineConfig config = new EngineConfig(64 << 20);
  final List<Runnable> linking = new ArrayList<>();
  long now = START;
  int errorOfFirstSlice;
  final MemoryNode node;
  final SliceOwner owner;
  private final ArchiveKeeper archive;

  private record Held(BatchHeader header, byte[] bytes) implements Piece {}

  OneSliceOwner() throws RuleException {
    String rule = "rule r { when any sends A must be caused by any sends B }";
    CapturePlan plan = RuleCompiler.compile("test.rules", rule).capturePlan(1);
    node = new MemoryNode(1, plan, 1 << 12, () -> now * 1_000, this::arrives);
    config.threads = 2;
    config.recordsWorthAThread = 0;
    config.executor = linking::add;
    archive = new ArchiveKeeper(config, index(), MemoryFiles::new, this, () -> {}, problem -> {});
    owner = new SliceOwner(config, this, archive, this);
  }

  void startAt(long time, int id) {
    now = time;
    node.setClock();
    node.recorder().start(new Context(), new ActorState("Dock", "" + id, null, () -> ""), 0, 0);
  }

  private void arrives(byte[] sent) {
    boolean errs = errorOfFirstSlice > 0 && BatchHeader.read(sent).slice() == FIRST;
    byte[] batch = errs ? FinishedBatch.withClockError(sent, errorOfFirstSlice) : sent;
    index.add(new Held(BatchHeader.read(batch), batch));
  }

  void ask(long slice) {
    Letters letters = new Letters();
    new Request(Request.Purpose.CHECKING, slice, 0).write(letters.begin("", Messages.Part.REQUEST));
    letters.send(owner::receive);
    tick();
  }

  void linkAll() {
    linking.forEach(Runnable::run);
    linking.clear();
    for (boolean due = true; due; ) {
      due = tick();
    }
  }

  boolean tick() {
    var roster = List.of(new NodeState(1, "east", START, NodeState.Status.LIVE, 0));
    var rules = new RuleEdition(1, List.of(), List.of());
    archive.tick();
    return owner.tick(
        new Situation(
            now,
            now,
            roster,
            ForgottenNodes.NONE,
            List.of(),
            rules,
            List.of(),
            0,
            OpenSince.UNKNOWN,
            Reviews.NONE,
            Map.of(),
            Set.of(),
            Map.of(),
            this));
  }

  @Override
  public void toSliceOwner(String monitor, byte[] message) {
    owner.receive(monitor, message);
  }

  @Override
  public PieceIndex index() {
    return index;
  }

  @Override
  public boolean fetchMissing(long slice, List<NodeState> missing) {
    return true;
  }

  @Override
  public long retentionMicros() {
    return Long.MAX_VALUE;
  }

  @Override
  public String ofSlice(long slice) {
    return "";
  }

  @Override
  public String ofPartition(int partition) {
    return "";
  }

  @Override
  public List<String> backups(long slice) {
    return List.of();
  }

  @Override
  public List<String> live() {
    return List.of();
  }

  @Override
  public boolean isLive(String monitor) {
    return true;
  }
}
