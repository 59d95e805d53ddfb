package io.causeline.api.webhook;

import static java.util.stream.Collectors.toMap;

import io.causeline.api.Backend;
import io.causeline.api.Feed;
import io.causeline.api.PageAddress;
import io.causeline.ledger.StoredWebhook;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs each webhook on a thread of its own, so that a dead receiver holds up no other. */
public final class Webhooks implements AutoCloseable {
  /** The pause between calls, in which a flood gathers into one. */
  private static final long PAUSE_MILLIS = 1000;

  private record Running(
      Webhook webhook, ScheduledExecutorService thread, ScheduledExecutorService overdueThread) {
    void stop() {
      thread.shutdownNow();
      overdueThread.shutdownNow();
    }
  }

  private final Backend backend;
  private final PageAddress page;
  private final Collection<Receiver> configured;
  private final List<Running> running = new ArrayList<>();
  private final Map<StoredWebhook, Running> added = new HashMap<>();
  private final ScheduledExecutorService follower = Executors.newSingleThreadScheduledExecutor();

  public Webhooks(List<URI> receivers, Backend backend, PageAddress page) {
    this.page = page;
    this.backend = backend;
    configured = distinct(receivers);
  }

  /** Two webhooks on one cursor would each move it past what the other has yet to post. */
  static Collection<Receiver> distinct(List<URI> urls) {
    return urls.stream()
        .map(Receiver::new)
        .collect(toMap(Receiver::cursor, it -> it, (one, other) -> one.takesValues() ? one : other))
        .values();
  }

  public synchronized void start() {
    configured.forEach(this::run);
    repeat(this::followLedger, follower);
  }

  /** Starts the webhooks that were added to the cluster, and stops those that were removed. */
  synchronized void followLedger() {
    if (follower.isShutdown()) {
      return;
    }
    List<StoredWebhook> wanted = backend.ledger().view().webhooks();
    for (var each : Map.copyOf(added).entrySet()) {
      if (!wanted.contains(each.getKey())) {
        each.getValue().stop();
        running.remove(added.remove(each.getKey()));
      }
    }
    wanted.forEach(webhook -> added.computeIfAbsent(webhook, it -> run(new Receiver(it))));
  }

  private Running run(Receiver receiver) {
    var one =
        new Running(
            new Webhook(receiver, backend, page, System::nanoTime),
            Executors.newSingleThreadScheduledExecutor(),
            Executors.newSingleThreadScheduledExecutor());
    running.add(one);
    repeat(one.webhook(), one.thread());
    var overdue =
        new OverdueCalls(
            receiver,
            one.webhook(),
            backend,
            () -> one.thread().execute(one.webhook()),
            System::nanoTime);
    var unused =
        one.overdueThread()
            .scheduleWithFixedDelay(overdue, 0, Feed.LOOK_UP_MILLIS, TimeUnit.MILLISECONDS);
    return one;
  }

  private static void repeat(Runnable task, ScheduledExecutorService thread) {
    var unused = thread.scheduleWithFixedDelay(task, 0, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  public synchronized long failing() {
    return running.stream().filter(it -> it.webhook().isFailing()).count();
  }

  @Override
  public synchronized void close() {
    follower.shutdownNow();
    running.forEach(Running::stop);
  }
}
