package io.causeline.api;

import static java.util.stream.Collectors.toMap;

import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs each webhook on a thread of its own, so that a dead receiver holds up no other. */
final class Webhooks implements AutoCloseable {
  /** The pause between calls, in which a flood gathers into one. */
  private static final long PAUSE_MILLIS = 1000;

  private final List<Webhook> webhooks;
  private final ScheduledExecutorService threads;

  Webhooks(List<URI> receivers, Backend backend) {
    webhooks =
        distinct(receivers).stream()
            .map(receiver -> new Webhook(receiver, backend, System::nanoTime))
            .toList();
    threads = Executors.newScheduledThreadPool(webhooks.size());
  }

  /** Two webhooks on one cursor would each move it past what the other has yet to post. */
  static Collection<Receiver> distinct(List<URI> urls) {
    return urls.stream()
        .map(Receiver::new)
        .collect(toMap(Receiver::cursor, it -> it, (one, other) -> one.takesValues() ? one : other))
        .values();
  }

  void start() {
    for (Webhook webhook : webhooks) {
      var unused = threads.scheduleWithFixedDelay(webhook, 0, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  long failing() {
    return webhooks.stream().filter(Webhook::isFailing).count();
  }

  long givenUp() {
    return webhooks.stream().mapToLong(Webhook::givenUp).sum();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
