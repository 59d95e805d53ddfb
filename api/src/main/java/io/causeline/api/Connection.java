package io.causeline.api;

import io.causeline.ledger.security.MonitorTrust;
import io.causeline.report.Json;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Sends each request to whichever monitor answers, and stays with that one while it does. */
public final class Connection {
  public static final String READY = "/api/v1/ready";
  public static final String STREAM_READY = "/api/v1/stream/ready";
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final long RETRY_MILLIS = 150;

  /** What a POST sends. */
  record Post(Object body, @Nullable String basis, Map<String, String> headers) {}

  private static final String NO_ANSWER = "no answer in time";

  private final List<URI> monitors;
  private final HttpClient http;
  private final boolean tls;
  private volatile @Nullable URI chosen;

  Connection(List<String> addresses, @Nullable Credentials credentials) {
    tls = credentials != null;
    String scheme = tls ? "https://" : "http://";
    monitors = addresses.stream().map(address -> URI.create(scheme + address)).toList();
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http =
        (credentials == null ? withoutTls(builder) : builder.sslContext(tls(credentials))).build();
  }

  /** Left to itself, the client would spend a fifth of a second on loading the JDK's TLS. */
  private static HttpClient.Builder withoutTls(HttpClient.Builder builder) {
    return builder
        .sslContext(new SSLContext(null, null, "none") {})
        .sslParameters(new SSLParameters());
  }

  /** The server's role is checked in the handshake, so no request reaches a lesser holder. */
  private static SSLContext tls(Credentials own) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(own.keys().getKeyManagers(), new TrustManager[] {MonitorTrust.of(own)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no TLS 1.3", e);
    }
  }

  List<URI> monitors() {
    return monitors;
  }

  /**
   * The body of a successful answer. Every request of the API is safe to repeat.
   *
   * @param body null for a GET
   * @param timeout for one monitor, after which it counts as paused
   * @param patience for the whole cluster
   */
  byte[] call(String path, @Nullable Post body, Duration timeout, Duration patience) {
    return retrying(timeout, patience, (monitor, limit) -> ask(monitor, path, body, limit));
  }

  /** As {@link #call}, for a read that a monitor also answers with the overdue gap alone. */
  byte[] callEvenIfStalled(String path, Duration timeout, Duration patience) {
    return retrying(
        STREAM_READY, timeout, patience, (monitor, limit) -> ask(monitor, path, null, limit));
  }

  /** Opens a stream, which ends if it is silent for as long as its start may take. */
  EventStream open(String path, Duration timeout, Duration patience) {
    return retrying(
        STREAM_READY,
        timeout,
        patience,
        (monitor, limit) -> {
          EventStream stream = new EventStream(limit);
          HttpResponse.BodyHandler<byte[]> handler =
              head ->
                  head.statusCode() < 300
                      ? stream.subscriber(head)
                      : HttpResponse.BodySubscribers.ofByteArray();
          join(send(monitor, path, null, limit, handler));
          return stream;
        });
  }

  /** Has the next request look for a current monitor. */
  void moveOn() {
    chosen = null;
  }

  /** Makes attempts, each at one monitor and with a time limit for each of its requests. */
  <T> T retrying(Duration timeout, Duration patience, BiFunction<URI, Duration, T> request) {
    return retrying(READY, timeout, patience, request);
  }

  private <T> T retrying(
      String probe, Duration timeout, Duration patience, BiFunction<URI, Duration, T> request) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (int attempt = 1; ; attempt++) {
      try {
        // A slow answer gets longer each time, or a large one might never arrive.
        return request.apply(liveMonitor(probe), timeout.multipliedBy(Math.min(attempt, 3)));
      } catch (Refusal refusal) {
        if (!refusal.isUnavailable()) {
          throw refusal;
        }
        moveOn();
        if (System.nanoTime() > deadline || Thread.currentThread().isInterrupted()) {
          throw refusal;
        }
        join(new CompletableFuture<>().completeOnTimeout("", RETRY_MILLIS, TimeUnit.MILLISECONDS));
      }
    }
  }

  /** A monitor that is up and current. */
  URI liveMonitor() {
    return liveMonitor(READY);
  }

  private URI liveMonitor(String probe) {
    URI monitor = chosen;
    if (monitor == null) {
      monitor = firstToAnswer(probe);
      chosen = monitor;
    }
    return monitor;
  }

  /** Asks all at once, so that a paused monitor costs no time. */
  URI firstToAnswer(String path) {
    CompletableFuture<URI> first = new CompletableFuture<>();
    Map<URI, Refusal> refusals = new TreeMap<>();
    for (URI monitor : monitors) {
      var unused =
          send(monitor, path, null, PROBE_TIMEOUT)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure == null) {
                      first.complete(monitor);
                      return;
                    }
                    synchronized (refusals) {
                      refusals.put(monitor, asRefusal(failure));
                      if (refusals.size() == monitors.size()) {
                        first.completeExceptionally(noneAnswers(refusals));
                      }
                    }
                  });
    }
    return join(first);
  }

  /** Why each of these refuses a read, by its address. One that is silent is left out. */
  Map<String, String> refusals(List<URI> asked, String path, Duration timeout) {
    Map<URI, CompletableFuture<String>> answers = new TreeMap<>();
    for (URI monitor : asked) {
      answers.put(
          monitor,
          send(monitor, path, null, timeout)
              .handle(
                  (body, failure) ->
                      failure == null ? NO_ANSWER : asRefusal(failure).getMessage()));
    }
    Map<String, String> reasons = new TreeMap<>();
    answers.forEach((monitor, answer) -> reasons.put(monitor.getAuthority(), join(answer)));
    reasons.values().removeIf(NO_ANSWER::equals);
    return reasons;
  }

  byte[] ask(URI monitor, String path, @Nullable Post body, Duration timeout) {
    return join(send(monitor, path, body, timeout));
  }

  private CompletableFuture<byte[]> send(
      URI monitor, String path, @Nullable Post body, Duration timeout) {
    return send(monitor, path, body, timeout, HttpResponse.BodyHandlers.ofByteArray());
  }

  private CompletableFuture<byte[]> send(
      URI monitor,
      String path,
      @Nullable Post body,
      Duration timeout,
      HttpResponse.BodyHandler<byte[]> handler) {
    try {
      checkListener(monitor);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(Refusal.unavailable(String.valueOf(e.getMessage())));
    }
    HttpRequest.Builder request = HttpRequest.newBuilder(monitor.resolve(path));
    if (body != null) {
      if (body.basis() != null) {
        request.header(Requests.BASIS, body.basis());
      }
      body.headers().forEach(request::header);
      request.header("Content-Type", "application/json");
      request.POST(
          HttpRequest.BodyPublishers.ofString(Json.MAPPER.valueToTree(body.body()).toString()));
    }
    CompletableFuture<HttpResponse<byte[]>> exchange = http.sendAsync(request.build(), handler);
    // The request's own timeout would end at the headers, and miss a pause in mid-body.
    return exchange
        .thenApply(Connection::successfulBody)
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null) {
                exchange.cancel(true);
              }
            });
  }

  /** Any user can take the port of a local monitor that is down, and would be sent the rules. */
  private void checkListener(URI monitor) throws IOException {
    if (!tls && Guard.isLoopback(monitor.getHost())) {
      LocalUser.checkListeners(new InetSocketAddress(monitor.getHost(), monitor.getPort()));
    }
  }

  private static byte[] successfulBody(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    if (status < 300) {
      return response.body();
    }
    try {
      String cause = Json.MAPPER.readValue(response.body(), Requests.Failure.class).error();
      throw status >= 500 ? Refusal.unavailable(cause) : new Refusal(status, cause);
    } catch (IOException e) {
      throw Refusal.unavailable("answered HTTP " + status + ", and not as a monitor does");
    }
  }

  private static Refusal noneAnswers(Map<URI, Refusal> refusals) {
    String causes =
        refusals.entrySet().stream()
            .map(
                entry ->
                    "\n  " + entry.getKey().getAuthority() + ": " + entry.getValue().getMessage())
            .collect(Collectors.joining());
    return refusals.values().stream().allMatch(Refusal::isUnavailable)
        ? Refusal.unavailable("no monitor can answer" + causes)
        : Refusal.forbidden("the monitors refuse this client" + causes);
  }

  private static <T> T join(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw asRefusal(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("interrupted");
    }
  }

  private static Refusal asRefusal(Throwable failure) {
    Throwable root = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof Refusal refusal) {
        return refusal;
      } else if (cause instanceof TimeoutException) {
        return Refusal.unavailable(NO_ANSWER);
      } else if (cause instanceof ConnectException) {
        return Refusal.unavailable(ApiClient.NOT_LISTENING);
      } else if (cause instanceof SSLException) {
        return Refusal.unavailable("TLS failed; check --credentials (" + cause.getMessage() + ")");
      }
      root = cause;
    }
    return Refusal.unavailable(
        "the connection broke; a monitor with TLS does this if --credentials is missing or wrong ("
            + root.getMessage()
            + ")");
  }
}
