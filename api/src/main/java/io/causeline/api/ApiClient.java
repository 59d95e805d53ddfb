package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Talks to a cluster through any monitor that is live, and moves on from one that dies, pauses or
 * is cut off. Methods throw {@link Refusal}, and may be called from many threads.
 */
public final class ApiClient {
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FOLLOW_TIMEOUT = Duration.ofMillis(1500);
  private static final int FOLLOW_WAIT_MILLIS = 400;

  private final Connection connection;

  /**
   * Makes no connection yet.
   *
   * @param addresses host:port of each monitor's API
   * @param tls null for a loopback cluster without credentials
   */
  public ApiClient(List<String> addresses, @Nullable SSLContext tls) {
    connection = new Connection(addresses.stream().distinct().toList(), tls);
  }

  /** The view of a current monitor or, if there is none, of any that answers. */
  public Status status() {
    String path = "/api/v1/status";
    try {
      return parse(connection.call(path, null, READ_TIMEOUT, Duration.ZERO), Status.class);
    } catch (Refusal noneCurrent) {
      return parse(connection.get(connection.firstToAnswer(path), path), Status.class);
    }
  }

  /** Whether every monitor is up and current. */
  public boolean allReady() {
    try {
      connection.monitors().forEach(monitor -> connection.get(monitor, "/api/v1/ready"));
      return true;
    } catch (Refusal notYet) {
      return false;
    }
  }

  /** The address of the web page on a live monitor. */
  public URI webAddress() {
    return connection.liveMonitor().resolve("/");
  }

  public Report report(String id) {
    return read("/api/v1/reports/" + URLEncoder.encode(id, StandardCharsets.UTF_8), Report.class);
  }

  /** Every report so far, each once, in its latest version. */
  public List<Report> reports() {
    Map<String, Report> reports = new LinkedHashMap<>();
    readChanges(
        0,
        change -> {
          if (change.report() != null) {
            reports.put(change.report().id(), change.report());
          }
        });
    return List.copyOf(reports.values());
  }

  public List<Gap> gaps() {
    return List.of(read("/api/v1/gaps", Gap[].class));
  }

  /** Passes on each change after a position, up to the present, and returns the new position. */
  public long readChanges(long after, Consumer<Change> consumer) {
    Page page = new Page(List.of(), after, true);
    while (page.more()) {
      page = read("/api/v1/changes?after=" + page.next(), Page.class);
      page.changes().forEach(consumer);
    }
    return page.next();
  }

  /**
   * Passes on each change after a position (0 for all) as it comes, through any outage, until the
   * thread is interrupted. A report that grows, or a gap that changes, comes again.
   *
   * @param outages told once of each time that no monitor answers
   */
  public void follow(long after, Consumer<Change> consumer, Consumer<String> outages) {
    long position = after;
    boolean told = false;
    while (!Thread.currentThread().isInterrupted()) {
      String path = "/api/v1/changes?waitMs=" + FOLLOW_WAIT_MILLIS + "&after=" + position;
      Page page;
      try {
        page = parse(connection.call(path, null, FOLLOW_TIMEOUT, PATIENCE), Page.class);
      } catch (Refusal refusal) {
        if (!refusal.isUnavailable()) {
          throw refusal;
        }
        if (!told && !Thread.currentThread().isInterrupted()) {
          outages.accept(String.valueOf(refusal.getMessage()));
        }
        told = true;
        continue;
      }
      told = false;
      page.changes().forEach(consumer);
      position = page.next();
    }
  }

  public RuleFile rules() {
    return read("/api/v1/rules", RuleFile.class);
  }

  /** Installs a rule file in place of the present one. A bad file changes nothing. */
  public RuleFile applyRules(String name, String text) {
    return parse(write("/api/v1/rules", new Requests.ApplyRules(name, text)), RuleFile.class);
  }

  public void setSwitch(Switch target, boolean on) {
    write("/api/v1/switches", new Requests.SetSwitch(target.scope(), target.name(), on));
  }

  public void nodeGone(String name) {
    write("/api/v1/nodes/gone", new Requests.NodeGone(name));
  }

  public void deleteReports(List<String> ids) {
    write("/api/v1/reports/delete", new Requests.DeleteReports(ids));
  }

  private <T> T read(String path, Class<T> type) {
    return parse(connection.call(path, null, READ_TIMEOUT, PATIENCE), type);
  }

  private byte[] write(String path, Object body) {
    return connection.call(path, body, WRITE_TIMEOUT, PATIENCE);
  }

  private static <T> T parse(byte[] json, Class<T> type) {
    try {
      return Json.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
