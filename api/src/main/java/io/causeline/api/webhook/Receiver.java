package io.causeline.api.webhook;

import io.causeline.api.ApiConfig;
import io.causeline.ledger.Audience;
import io.causeline.ledger.StoredWebhook;
import io.causeline.report.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpDateTime;

/** The far end of a webhook. Its URL is often its secret, so it is never logged. */
public final class Receiver {
  /** Ends the URL of a receiver that may have the application's values. It is never sent. */
  private static final String WITH_VALUES = StoredWebhook.WITH_VALUES;

  /** The JDK's client tells of a 204 that announces a body only by this failure. */
  private static final String NO_CONTENT_WITH_A_BODY =
      "java.io.IOException: unexpected content length header with 204 response";

  private static final int TIMEOUT_SECONDS = 10;
  private static final long RETRY_AFTER_SECONDS_MOST = 3600;

  /** The receiver's answer, and how long it asks to be left alone. */
  record Answer(int status, Duration retryAfter) {
    /** These say that the receiver is away or busy, or that the URL is wrong. */
    private static final Set<Integer> NOT_ABOUT_THE_BODY =
        Set.of(401, 404, 405, 408, 410, 429, 502, 503, 504);

    boolean accepted() {
      return status / 100 == 2;
    }

    boolean mayBlameTheBody() {
      return status >= 400 && !NOT_ABOUT_THE_BODY.contains(status);
    }

    /** The receiver says that the fault is its own, so it may take the same body later. */
    boolean isOwnFault() {
      return status >= 500;
    }

    boolean tooLarge() {
      return status == 413;
    }
  }

  private final URI url;
  private final String cursor;
  private final Audience audience;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** One that the monitor was started with. */
  Receiver(URI url) {
    this(url, "webhook-" + digest(withoutValues(url)), Audience.ALL);
  }

  Receiver(StoredWebhook added) {
    this(URI.create(added.url()), added.cursor(), new Audience(added.set()));
  }

  private Receiver(URI url, String cursor, Audience audience) {
    this.url = ApiConfig.webhook(url);
    this.cursor = cursor;
    this.audience = audience;
  }

  public static String withoutValues(URI url) {
    return url.toString().replaceFirst(WITH_VALUES + "$", "");
  }

  private static String digest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  String host() {
    return url.getHost();
  }

  boolean takesValues() {
    return takesValues(url);
  }

  public static boolean takesValues(URI url) {
    return url.toString().endsWith(WITH_VALUES);
  }

  /** It is the same with and without values, so that a change of mind repeats nothing. */
  String cursor() {
    return cursor;
  }

  Audience audience() {
    return audience;
  }

  Answer post(Notification notification)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(notification)))
            .build();
    var head = new CompletableFuture<HttpResponse.ResponseInfo>();
    var exchange =
        http.sendAsync(
            request,
            info -> {
              head.complete(info);
              return HttpResponse.BodySubscribers.discarding();
            });
    var end =
        exchange.handle((whole, failure) -> failure != null && head.completeExceptionally(failure));
    try {
      HttpResponse.ResponseInfo response = head.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      // Only the status counts. A body may never end, but most receivers expect theirs to be read.
      end.completeOnTimeout(false, 1, TimeUnit.SECONDS).get();
      long seconds = response.headers().firstValue("Retry-After").map(Receiver::seconds).orElse(0L);
      return new Answer(
          response.statusCode(), Duration.ofSeconds(Math.min(seconds, RETRY_AFTER_SECONDS_MOST)));
    } catch (ExecutionException e) {
      if (!String.valueOf(e.getMessage()).equals(NO_CONTENT_WITH_A_BODY)) {
        throw e;
      }
      return new Answer(204, Duration.ZERO);
    } finally {
      exchange.cancel(true);
    }
  }

  /** The header holds seconds or a date. Anything else parses as a date long past. */
  private static long seconds(String retryAfter) {
    return retryAfter.matches("\\d{1,18}")
        ? Long.parseLong(retryAfter)
        : Math.max(
            0, HttpDateTime.parseToEpoch(retryAfter) / 1000 - Instant.now().getEpochSecond());
  }
}
