package io.causeline.cli.lab;

import io.causeline.api.ApiClient;
import io.causeline.api.Change;
import io.causeline.api.GapsAhead;
import io.causeline.api.Refusal;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Gap;
import io.causeline.verifier.SightingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A client of the monitors that notes, beside the ground-truth log, when it first saw each report
 * and gap. Start it before the application, and close it after.
 */
final class Watcher implements AutoCloseable {
  private static final Duration LINGER = Duration.ofSeconds(12);
  private static final Duration POLL = Duration.ofMillis(100);

  private static final Duration QUIET = Duration.ofMillis(500);

  private final ApiClient client;
  private final SightingLog log;
  private final Thread follower;
  private final AtomicLong position = new AtomicLong();

  private Watcher(ApiClient client, SightingLog log) {
    this.client = client;
    this.log = log;
    follower =
        new Thread(
            () -> client.followJson(0, this::note, outage -> {}, () -> position.set(0)), "watcher");
    follower.setDaemon(true);
  }

  static Watcher start(ApiClient client, Path truth) throws IOException {
    var watcher = new Watcher(client, new SightingLog(truth));
    watcher.log.compareClocks(() -> client.status().now());
    watcher.follower.start();
    return watcher;
  }

  /** Returns false if the monitors have not checked through {@code time} within the limit. */
  static boolean awaitChecked(ApiClient client, Instant time, Duration limit)
      throws InterruptedException {
    long giveUp = System.nanoTime() + limit.toNanos();
    while (true) {
      Instant checked = client.status().checkedThrough();
      if (checked != null && !checked.isBefore(time)) {
        return true;
      } else if (System.nanoTime() - giveUp >= 0) {
        return false;
      }
      Thread.sleep(POLL.toMillis());
    }
  }

  /** Goes on watching until all that has happened so far is checked, or would be late anyway. */
  @Override
  public void close() throws IOException {
    try (log) {
      try {
        awaitChecked(client, client.status().now(), LINGER);
        awaitFollower();
        client.readChanges(position.get(), this::note);
      } catch (Refusal down) {
        System.err.println(
            "The watcher stops early: " + Text.safe(String.valueOf(down.getMessage())));
      } finally {
        follower.interrupt();
        follower.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Reading page by page is slower than following, and would trail it for as long as it is busy.
   */
  private void awaitFollower() throws InterruptedException {
    for (long reached = -1; reached < position.get(); Thread.sleep(QUIET.toMillis())) {
      reached = position.get();
    }
  }

  /** In a flood, parsing each report would make this client the slowest stage. */
  private void note(StoredFindings.Change<StoredFindings.Written> change) {
    if (change.value().kind() != StoredFindings.Written.Kind.GAP) {
      log.sawReport(change.value().json());
    } else if (GapsAhead.isNotice(change.value())) {
      log.sawNotice((Gap) change.value().parsed());
    } else {
      log.saw((Gap) change.value().parsed());
    }
    position.accumulateAndGet(change.sequence(), Math::max);
  }

  private void note(Change change) {
    if (change.report() != null) {
      log.saw(change.report());
    } else if (change.gap() != null && change.position() > position.get()) {
      log.saw(change.gap());
    }
    position.accumulateAndGet(change.position(), Math::max);
  }
}
