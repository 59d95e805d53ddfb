package io.causeline.recorder;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The application's end of a segment. It makes a scribe record as the sender says. */
final class Application implements Assignment.Follower {
  private final Scribe scribe;
  private final Segment segment;
  private final SharedClock clock;
  private final CountDownLatch firstOutcome = new CountDownLatch(1);
  private Assignment.@Nullable Node latest;
  private boolean exited;
  private boolean recordsNothing;

  Application(Scribe scribe, Segment segment, LongSupplier localNanos) {
    this.scribe = scribe;
    this.segment = segment;
    clock = segment.clock(localNanos);
    scribe.losses.moveTo(segment.memory);
    scribe.ties.moveTo(segment.memory);
  }

  @Override
  public void follow(Assignment assignment) {
    follow(assignment, Namesakes.NONE);
  }

  synchronized void follow(Assignment assignment, Namesakes namesakes) {
    if (exited) {
      return;
    }
    Assignment.Node node = assignment.node();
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
      scribe.ties.associate(latest.id());
      scribe.ties.part(latest.id(), 0, false);
    }
    latest = node;
    namesakes.ownNamesIn(assignment.plan()).forEach(scribe.ties::ownName);
    scribe.register(registration);
    boolean off = assignment.off() || recordsNothing;
    scribe.use(
        off
            ? null
            : new Recording(registration, new Catalog(assignment, scribe.sightings, namesakes)));
    segment.noteFollowed(assignment.number());
    firstOutcome.countDown();
  }

  @Override
  public synchronized void unassign() {
    if (!exited) {
      scribe.use(null);
      scribe.register(null);
    }
    firstOutcome.countDown();
  }

  /** Takes every later assignment as switched off. */
  synchronized void recordNothing() {
    recordsNothing = true;
  }

  @Override
  public synchronized void stop() {
    exited = true;
    scribe.use(null);
    segment.noteExit();
    firstOutcome.countDown();
  }

  /** Waits for the first assignment, or for word that none is coming. Returns whether it came. */
  boolean awaitPlan(Duration limit) {
    await(firstOutcome, System.nanoTime() + limit.toNanos());
    return scribe.registration() != null;
  }

  @SuppressWarnings("CheckReturnValue") // Callers go on either way.
  static void await(CountDownLatch latch, long deadline) {
    try {
      latch.await(deadline - System.nanoTime(), NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
