package io.causeline.api.webhook;

import io.causeline.api.Backend;
import io.causeline.api.Status;
import io.causeline.ledger.View;
import io.causeline.report.Gap;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the overdue gap to one receiver out of turn, if the {@link Webhook} has not done so in
 * time: there is no leader, the ledger stands still, or a call takes long. It tries each part once,
 * since the webhook still owes it. Every monitor runs this ten times a second.
 */
final class OverdueCalls implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(OverdueCalls.class);

  /** The gap is shown 1.1 s before the promise ends. The webhook gets this much of that. */
  static final Duration IN_TURN = Duration.ofMillis(500);

  /** One of them may have died just now. */
  private static final int CALLERS = 2;

  private final Receiver receiver;
  private final Webhook webhook;
  private final Backend backend;
  private final Runnable hurry;
  private final LongSupplier nanos;

  /** By id, when each open part was first shown. */
  private final Map<String, Long> shownAt = new HashMap<>();

  private final Set<String> done = new HashSet<>();

  /** {@code hurry} has the webhook run as soon as it can. */
  OverdueCalls(
      Receiver receiver, Webhook webhook, Backend backend, Runnable hurry, LongSupplier nanos) {
    this.receiver = receiver;
    this.webhook = webhook;
    this.backend = backend;
    this.hurry = hurry;
    this.nanos = nanos;
  }

  @Override
  public void run() {
    run(view -> view.overdue().isOpen());
  }

  void run(Predicate<View> isStored) {
    try {
      List<News> due = due(isStored);
      if (!due.isEmpty() && isCaller()) {
        receiver.post(webhook.notification(due));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      LOG.debug("the overdue gap was not posted to {} out of turn", receiver.host(), e);
    }
  }

  private List<News> due(Predicate<View> isStored) {
    List<String> shown = backend.overdueGaps(0).stream().map(Gap::id).toList();
    if (shown.isEmpty()) {
      return List.of();
    }
    shownAt.keySet().retainAll(shown);
    done.retainAll(shown);
    View view = backend.ledger().view();
    List<Gap> owed = backend.overdueGaps(Backlog.openGapsPosted(view, receiver.cursor()));
    long now = nanos.getAsLong();
    if (!shownAt.keySet().containsAll(shown)) {
      shown.forEach(id -> shownAt.putIfAbsent(id, now));
      hurry.run();
    }
    // A part that has been posted in turn is not owed again when it widens.
    shown.stream()
        .filter(id -> owed.stream().noneMatch(part -> part.id().equals(id)))
        .forEach(done::add);
    // No webhook can post what the ledger lacks.
    long patience = isStored.test(view) ? IN_TURN.toNanos() : 0;
    return owed.stream()
        .filter(part -> now - shownAt.getOrDefault(part.id(), now) >= patience)
        .filter(part -> done.add(part.id()) && receiver.audience().wantsGap(part, view.rules()))
        .<News>map(part -> News.OfGap.of(0, part))
        .toList();
  }

  private boolean isCaller() {
    Status status = backend.status();
    return status.monitors().stream()
        .filter(Status.Monitor::up)
        .map(Status.Monitor::name)
        .sorted(Comparator.naturalOrder())
        .limit(CALLERS)
        .anyMatch(status.monitor()::equals);
  }
}
