package io.causeline.api;

import java.net.URI;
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
        receivers.stream()
            .distinct()
            .map(url -> new Webhook(new Receiver(url), backend, System::nanoTime))
            .toList();
    threads = Executors.newScheduledThreadPool(webhooks.size());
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
