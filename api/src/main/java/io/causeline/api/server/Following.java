package io.causeline.api.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.api.Backend;
import io.causeline.api.Change;
import io.causeline.api.EventStream;
import io.causeline.api.Feed;
import io.causeline.api.GapsAhead;
import io.causeline.api.Guard;
import io.causeline.api.Page;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.ledger.ClusterIds;
import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.Written;
import io.causeline.ledger.UnavailableException;
import io.causeline.report.Gap;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request of a reader who waits for the feed. The overdue gap must reach it in time even if the
 * ledger stands still, so that gap is also given out of turn, with the position that the reader
 * has.
 */
final class Following {
  private static final Logger LOG = LoggerFactory.getLogger(Following.class);
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  private static final int EVENTS_MOST = 100;

  /** A gap waits for the events that are being written, so a slow reader gets fewer at once. */
  private static final long WRITE_NANOS = Duration.ofMillis(250).toNanos();

  /** It also waits for what the socket holds, which Linux would let grow to 4 MB. */
  private static final int SOCKET_BYTES = 256 << 10;

  private final Backend backend;
  private final Turns turns;
  private final GapsAhead ahead;
  private final Context http;
  private final long after;
  private final String lineage;
  private final Set<Gap> sentOutOfTurn = new HashSet<>();
  private @Nullable Feed feed;
  private int eventsAtOnce = EVENTS_MOST;

  Following(Backend backend, Turns turns, GapsAhead ahead, Context http, long after) {
    this.ahead = ahead;
    this.backend = backend;
    this.turns = turns;
    this.http = http;
    this.after = after;
    lineage = ClusterIds.shownLineage(backend.ledger().view(), Query.text(http, "lineage"));
  }

  /**
   * Returns the archive once this monitor is current, or none once it has the overdue gap to show.
   */
  static Optional<StoredFindings> awaitSomethingToGive(Backend backend) {
    try {
      return Optional.of(backend.ledger().archive().proven(() -> requireNoneUnstored(backend)));
    } catch (UnavailableException stalled) {
      if (backend.overdueGaps(0).isEmpty()) {
        throw stalled;
      }
      return Optional.empty();
    }
  }

  private static void requireNoneUnstored(Backend backend) {
    if (!backend.overdueGaps(Long.MAX_VALUE).isEmpty()) {
      throw new UnavailableException("the ledger has yet to store a gap");
    }
  }

  /** Answers with one page, once there is a change or the wait is over. */
  void answerWithPage(Duration wait, int limit) throws Exception {
    // A reader that will wait anyway needs no entry of its own for the proof.
    boolean idle = backend.ledger().view().sequence() <= after;
    Feed open;
    try {
      open = open(idle ? backend.ledger().archiveFromNow() : archive(), this::interruptForOverdue);
      open.await(wait);
    } catch (UnavailableException stalled) {
      http.json(overduePage(Long.MAX_VALUE, stalled));
      return;
    }
    Optional<InputStream> page = Optional.empty();
    while (page.isEmpty()) {
      page = turns.answer(() -> open.json(limit).getBytes(UTF_8));
    }
    http.result(page.get());
  }

  /** The next page of the list of gaps. It does not wait for a change. */
  Page gaps(int limit, boolean brief) throws InterruptedException {
    try {
      Feed open = open(archive(), () -> requireNoneUnstored(backend));
      return brief ? open.briefGaps(limit) : open.gaps(limit);
    } catch (UnavailableException stalled) {
      return overduePage(position(), stalled);
    }
  }

  private Page overduePage(long readThrough, UnavailableException stalled)
      throws InterruptedException {
    List<Change> parts =
        overdue(readThrough).stream().map(part -> Change.of(position(), part)).toList();
    if (parts.isEmpty()) {
      throw stalled;
    }
    // The reader will ask again at once.
    Thread.sleep(Feed.LOOK_UP_MILLIS);
    return new Page(parts, position(), /* more= */ true, lineage, /* stalled= */ true);
  }

  /** Answers with server-sent events, until this monitor stops being current. */
  void answerWithStream() throws Exception {
    http.header(EventStream.LINEAGE, lineage);
    WebServer.limitUnsent(http, SOCKET_BYTES);
    try {
      Feed open = open(archive(), this::sendOverdue);
      for (boolean changed = true;
          open.lineage().equals(lineage);
          changed = open.await(HEARTBEAT)) {
        sendOverdue();
        if (changed) {
          sendEvents(open);
        } else {
          send(input(EventStream.text(List.of())));
        }
      }
    } catch (UnavailableException | Refusal | UncheckedIOException ended) {
      LOG.debug("a stream ended; its reader resumes by position", ended);
      if (feed == null && !(ended instanceof UncheckedIOException)) {
        refuseUnlessOverdue(ended);
      }
    }
  }

  private void refuseUnlessOverdue(RuntimeException refusal) throws InterruptedException {
    if (refusal instanceof UnavailableException) {
      sendOverdue();
    }
    if (sentOutOfTurn.isEmpty()) {
      throw refusal;
    }
    // The reader will ask again at once.
    Thread.sleep(HEARTBEAT.toMillis() / 4);
  }

  private StoredFindings archive() {
    return backend.ledger().archive();
  }

  private Feed open(StoredFindings archive, Runnable meanwhile) {
    feed =
        new Feed(backend.ledger(), archive, after, Query.text(http, "lineage"), meanwhile)
            .giving(Query.kinds(http))
            .passedBy(ahead);
    return feed;
  }

  private long position() {
    String ofReader = Query.text(http, "lineage");
    return feed != null
        ? feed.position()
        : ofReader == null || ofReader.equals(lineage) ? after : 0;
  }

  private List<Gap> overdue(long position) {
    return wantsGaps() ? backend.overdueGaps(position) : List.of();
  }

  private boolean wantsGaps() {
    return Query.kinds(http).contains(Written.Kind.GAP);
  }

  private void interruptForOverdue() {
    if (wantsGaps()) {
      requireNoneUnstored(backend);
    }
  }

  private void sendOverdue() {
    List<StoredFindings.Change<Written>> parts =
        overdue(position()).stream()
            .filter(sentOutOfTurn::add)
            .map(part -> new Written(Written.Kind.GAP, new String(Codec.write(part), UTF_8)))
            .map(part -> new StoredFindings.Change<>(position(), part))
            .toList();
    if (!parts.isEmpty()) {
      send(input(EventStream.text(parts)));
    }
  }

  private void sendEvents(Feed open) throws Exception {
    InputStream events =
        turns
            .answer(() -> EventStream.text(open.written(eventsAtOnce)).getBytes(UTF_8))
            .orElseGet(() -> input(EventStream.SIGN_OF_LIFE));
    long began = System.nanoTime();
    send(events);
    boolean isSlow = System.nanoTime() - began > WRITE_NANOS;
    eventsAtOnce = isSlow ? (eventsAtOnce + 1) / 2 : Math.min(EVENTS_MOST, eventsAtOnce + 1);
  }

  private void send(InputStream text) {
    try (text) {
      Guard.requireStillTrusted(http);
      OutputStream out = http.contentType("text/event-stream").res().getOutputStream();
      text.transferTo(out);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream input(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
