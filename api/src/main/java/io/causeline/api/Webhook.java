package io.causeline.api;

import io.causeline.ledger.Ledger;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts reports and gaps to one receiver, at least once. Only the leader posts, and the cursor is
 * in the ledger and moves after the receiver accepts, so the next leader repeats and never skips.
 */
final class Webhook implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final int PAGE = 100;
  private static final int PAGES_PER_CALL = 100;
  private static final int TIMEOUT_SECONDS = 10;

  private final URI url;
  private final Backend backend;
  private final Ledger ledger;
  private final Feed feed;
  private final String cursor;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** An open gap changes often. It is posted when it appears and when it closes. */
  private final Set<String> postedOpenGaps = new HashSet<>();

  private volatile boolean failing;

  Webhook(URI url, Backend backend) {
    this.url = ApiConfig.webhook(url);
    this.backend = backend;
    this.ledger = backend.ledger();
    this.feed = new Feed(ledger);
    // A webhook's URL is often its secret, so it is neither stored nor logged.
    cursor = "webhook-" + UUID.nameUUIDFromBytes(url.toString().getBytes(StandardCharsets.UTF_8));
  }

  boolean isFailing() {
    return failing;
  }

  private long position() {
    return ledger.view().cursors().getOrDefault(cursor, 0L);
  }

  @Override
  public void run() {
    try {
      if (ledger.view().sequence() > position()
          && backend.status().monitor().equals(ledger.view().health().leader())) {
        deliver();
      }
      failing = false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      if (!failing) {
        LOG.warn("the webhook on {} failed, and will be tried again: {}", url.getHost(), e + "");
      }
      failing = true;
    }
  }

  private void deliver()
      throws InterruptedException, IOException, ExecutionException, TimeoutException {
    Notification.Builder gathered = new Notification.Builder();
    long position = position();
    for (int pages = 0; pages < PAGES_PER_CALL && !gathered.isFull(); pages++) {
      Page page = feed.after(position, PAGE, Duration.ZERO);
      page.changes().forEach(change -> gather(change, gathered));
      position = page.next();
      if (!page.more()) {
        break;
      }
    }
    Notification notification = gathered.build();
    if (!notification.reports().isEmpty() || !notification.gaps().isEmpty()) {
      post(notification);
    }
    for (Gap gap : notification.gaps()) {
      if (gap.to() == null) {
        postedOpenGaps.add(gap.id());
      } else {
        postedOpenGaps.remove(gap.id());
      }
    }
    ledger.advanceCursor(cursor, position).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void gather(Change change, Notification.Builder gathered) {
    Gap gap = change.gap();
    if (change.report() != null) {
      gathered.add(change.report());
    } else if (gap != null && (gap.to() != null || !postedOpenGaps.contains(gap.id()))) {
      gathered.add(gap);
    }
  }

  private void post(Notification notification)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(notification)))
            .build();
    CompletableFuture<HttpResponse<Void>> exchange =
        http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      int status = exchange.get(TIMEOUT_SECONDS, TimeUnit.SECONDS).statusCode();
      if (status / 100 != 2) {
        throw new IOException("the receiver answered HTTP " + status);
      }
    } finally {
      exchange.cancel(true);
    }
  }
}
