package io.causeline.recorder;

import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.fields.Namesakes;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.SharedClock;
import io.causeline.wire.ForkedSend;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The application's end of a segment. It makes a record writer record as the sender says. */
public final class Application implements RecordingOrder.Follower {
  private final RecordWriter recordWriter;
  private final Segment segment;
  private final SharedClock clock;
  private final CountDownLatch firstOutcome = new CountDownLatch(1);
  private RecordingOrder.@Nullable Node latest;
  private boolean exited;
  private boolean recordsNothing;

  public Application(RecordWriter recordWriter, Segment segment, LongSupplier localNanos) {
    this.recordWriter = recordWriter;
    this.segment = segment;
    clock = segment.clock(localNanos);
    recordWriter.losses.moveTo(segment.memory);
    recordWriter.ties.moveTo(segment.memory);
    recordWriter.foundNames.moveTo(segment.memory);
  }

  @Override
  public void follow(RecordingOrder assignment) {
    // A simulated node has no class path to look in.
    follow(assignment, Namesakes.NONE, name -> true);
  }

  public synchronized void follow(
      RecordingOrder assignment, Namesakes namesakes, Predicate<String> isOnClassPath) {
    if (exited) {
      return;
    }
    RecordingOrder.Node node = assignment.node();
    Registration registration =
        new Registration(
            node.generation(),
            node.cluster(),
            node.id(),
            node.trustedFrom(),
            clock,
            new Ring(segment, node.generation(), node.firstSlot()));
    if (latest != null && latest.cluster() == node.cluster() && latest.id() != node.id()) {
      // The same actors go on under the new node, so what the old one lost touches them.
      recordWriter.ties.associate(latest.id());
      recordWriter.ties.part(latest.id(), 0, false);
    }
    latest = node;
    namesakes.ownNamesIn(assignment.plan()).forEach(recordWriter.ties::ownName);
    assignment.plan().allNamesNeeded().stream()
        .filter(isOnClassPath)
        .forEach(recordWriter.foundNames::add);
    recordWriter.register(registration);
    boolean off = assignment.off() || recordsNothing;
    recordWriter.use(
        off
            ? null
            : new Recording(
                registration,
                new AppliedPlan(
                    assignment,
                    recordWriter.sightings,
                    namesakes,
                    recordWriter.methods,
                    recordWriter.foundNames::add)));
    segment.noteFollowed(assignment.number());
    firstOutcome.countDown();
  }

  @Override
  public synchronized void unassign() {
    if (!exited) {
      recordWriter.use(null);
      recordWriter.register(null);
    }
    firstOutcome.countDown();
  }

  @Override
  public void forksAre(List<ForkedSend> sends) {
    recordWriter.forks = Set.copyOf(sends);
  }

  /** Takes every later assignment as switched off. */
  public synchronized void recordNothing() {
    recordsNothing = true;
  }

  @Override
  public synchronized void stop() {
    exited = true;
    recordWriter.use(null);
    segment.noteExit();
    firstOutcome.countDown();
  }

  /** Waits for the first assignment, or for word that none is coming. Returns whether it came. */
  public boolean awaitPlan(Duration limit) {
    OwnThreads.await(firstOutcome, System.nanoTime() + limit.toNanos());
    return recordWriter.registration() != null;
  }
}
