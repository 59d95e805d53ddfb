package io.causeline.api.webhook;

import io.causeline.api.Backend;
import io.causeline.api.PageAddress;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts reports and gaps to one receiver, at least once, while this monitor leads. Each run makes
 * at most one call.
 *
 * <p>A body that is refused is halved until it is taken or holds one item. If the receiver takes a
 * notice of the refusal and then refuses the item once more, the others go on without it. If the
 * receiver blames the item, in the same way on both sides of the notice, that joins the {@link
 * RefusedItems}. After a server's error it joins a second such list, which is offered more often,
 * and makes the webhook failing.
 */
final class Webhook implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final int ITEMS_MOST = 10_000;
  private static final Duration PAUSE_LONGEST = Duration.ofSeconds(30);

  private static final Duration PAUSE_OF_BLAMED = Duration.ofMinutes(5);

  /** So many refusals in a row are not taken for chance. */
  private static final int REFUSALS_BELIEVED = 3;

  private final Receiver receiver;
  private final Backend backend;
  private final PageAddress page;
  private final LongSupplier nanos;
  private volatile boolean failing;

  private @Nullable Backlog backlog;
  private @Nullable Refused refused;
  private long resumeAt;
  private int limit = ITEMS_MOST;

  /** Failures in a row, which set the pause. */
  private int failures;

  /** Refusals that may blame the body, since the receiver last took any news. */
  private int refusals;

  /** The status to tell the receiver of in the next call, or 0. */
  private int noticeDue;

  private boolean noticeTaken;

  /** Whether the latest call was a notice that the receiver took. */
  private boolean justNoticed;

  /** Whether the latest call ended with some news done, so that a refused item may have a turn. */
  private boolean justPosted;

  /** The statuses with which the receiver has refused the first item, sent alone. */
  private final Set<Integer> refusedWith = new HashSet<>();

  /** Whether the first item is one that has failed, and is being tried as news again. */
  private boolean isTakenBack;

  private volatile boolean hasFailed;

  /** What the receiver has blamed, and what it has failed on through its own fault. */
  private record Refused(RefusedItems blamed, RefusedItems failed) {}

  Webhook(Receiver receiver, Backend backend, PageAddress page, LongSupplier nanos) {
    this.page = page;
    this.receiver = receiver;
    this.backend = backend;
    this.nanos = nanos;
    resumeAt = nanos.getAsLong();
  }

  boolean isFailing() {
    return failing || hasFailed;
  }

  @Override
  public void run() {
    try {
      View view = backend.ledger().view();
      // A monitor can lead before its view shows the store, and so the receiver's place.
      if (view.clusterId() == 0 || !backend.status().monitor().equals(view.health().leader())) {
        backlog = null;
        hasFailed = false;
        startAfresh();
      } else if (nanos.getAsLong() - resumeAt >= 0) {
        if (backlog == null || backlog.isOutdated()) {
          String cursor = receiver.cursor();
          long now = nanos.getAsLong();
          refused =
              new Refused(
                  new RefusedItems(backend.ledger(), cursor, PAUSE_OF_BLAMED, 10, now),
                  new RefusedItems(
                      backend.ledger(), cursor + StoredWebhook.FAILED, PAUSE_LONGEST, 3, now));
          isTakenBack = false;
          backlog = new Backlog(backend.ledger(), cursor, receiver.audience());
          // The ledger counts what a receiver misses only if it has that receiver's cursors.
          backlog.storeCursors();
        }
        Refused lists = Objects.requireNonNull(refused);
        deliver(backlog, lists);
        hasFailed = lists.failed.hasAny();
        backlog.storeCursors();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      // A receiver may hang up on a large body without an answer.
      if (failures >= REFUSALS_BELIEVED) {
        limit = Math.max(1, limit / 2);
      }
      fail(e.toString(), Duration.ZERO);
    }
  }

  private void deliver(Backlog from, Refused lists)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    List<News> news = from.next(limit, isTakenBack || refusals > 0, nanos.getAsLong());
    boolean noticed = justNoticed;
    justNoticed = false;
    boolean takesTurn = news.isEmpty() || (!failing && justPosted);
    justPosted = false;
    if (takesTurn && (offeredFailed(from, lists.failed) || offer(from, lists.blamed) != null)) {
      return;
    } else if (news.isEmpty()) {
      startAfresh();
    } else if (noticeDue != 0) {
      tellOfRefusal(news.get(0));
    } else {
      News first = news.get(0);
      Receiver.Answer answer = receiver.post(notification(news));
      if (answer.accepted()) {
        endTakingBack(first, lists.failed);
        from.remove(news.size());
        succeed();
      } else if (!answer.mayBlameTheBody()
          || news.size() > 1
          || !(answer.isOwnFault()
              ? noticeTaken
              : noticed && refusedWith.contains(answer.status()))) {
        refused(news.size(), answer);
        return;
      } else if (!answer.isOwnFault()) {
        lists.blamed.add(first.position(), first instanceof News.OfGap ? first.id() : "");
        endTakingBack(first, lists.failed);
        passOver(first, answer);
        from.remove(1);
        from.countGivenUp();
      } else {
        boolean isCounted = first instanceof News.OfReport || first instanceof News.OfGap;
        lists.failed.add(first.position(), isCounted ? first.id() : "");
        isTakenBack = false;
        from.remove(1);
        startAfresh();
        // Such items come in runs, and halving a whole body for each would take minutes.
        limit = 1;
        noticeTaken = true;
        resumeAt = nanos.getAsLong() + answer.retryAfter().toNanos();
      }
      justPosted = true;
    }
  }

  private void endTakingBack(News first, RefusedItems failed)
      throws InterruptedException, ExecutionException, TimeoutException {
    if (isTakenBack) {
      failed.remove(List.of(first.position()));
      isTakenBack = false;
    }
  }

  /** An item that the receiver now blames is tried as news, so that it can be given up. */
  private boolean offeredFailed(Backlog from, RefusedItems failed)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    Offer offer = offer(from, failed);
    if (offer != null
        && offer.items.size() == 1
        && offer.answer.mayBlameTheBody()
        && !offer.answer.isOwnFault()) {
      from.takeBack(offer.items.get(0));
      isTakenBack = true;
      startAfresh();
    }
    return offer != null;
  }

  private record Offer(List<News> items, Receiver.Answer answer) {}

  /** Null if it made no call. */
  private @Nullable Offer offer(Backlog from, RefusedItems list)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    List<News> items = new ArrayList<>();
    List<Long> gone = new ArrayList<>();
    for (StoredFindings.Change<String> due : list.due(nanos.getAsLong())) {
      Optional<News> item = from.at(due.sequence(), due.value());
      item.ifPresentOrElse(items::add, () -> gone.add(due.sequence()));
      // What the receiver has blamed was counted then.
      boolean counts =
          list.equals(Objects.requireNonNull(refused).failed) && !due.value().isEmpty();
      if (item.isEmpty() && counts && from.isDeleted(due.value())) {
        from.countGivenUp();
      }
    }
    if (!gone.isEmpty()) {
      from.storeCursors();
      list.remove(gone);
    }
    if (items.isEmpty()) {
      return null;
    }
    list.expectRefusal(items, nanos.getAsLong());
    Receiver.Answer answer = receiver.post(notification(items));
    if (answer.accepted()) {
      list.taken(items, nanos.getAsLong());
    } else {
      resumeAt = nanos.getAsLong() + answer.retryAfter().toNanos();
    }
    return new Offer(items, answer);
  }

  Notification notification(List<News> news) {
    return Notification.of(
        news, receiver.takesValues(), backend.ledger().view().rules(), page.root());
  }

  private void refused(int count, Receiver.Answer answer) {
    if (answer.mayBlameTheBody()) {
      if (count == 1) {
        refusedWith.add(answer.status());
      }
      boolean believed = ++refusals >= REFUSALS_BELIEVED;
      if (count > 1 && (believed || answer.tooLarge())) {
        limit = count / 2;
        // The next call is a different one, so there is no need to wait longer for it.
        failures = 0;
      } else if (believed) {
        limit = 1;
        // One notice is enough while the receiver fails on item after item.
        noticeTaken = hasFailed && answer.isOwnFault();
        noticeDue = noticeTaken ? 0 : answer.status();
      }
    }
    fail("HTTP " + answer.status(), answer.retryAfter());
  }

  private void tellOfRefusal(News item)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    Notification notice = Notification.ofRefused(kindOf(item), noticeDue);
    LOG.warn("the webhook on {} refuses {}, {}", receiver.host(), kindOf(item), item.id());
    noticeDue = 0;
    Receiver.Answer answer = receiver.post(notice);
    noticeTaken = answer.accepted();
    justNoticed = noticeTaken;
    if (!noticeTaken) {
      fail("HTTP " + answer.status(), answer.retryAfter());
    }
  }

  private void passOver(News item, Receiver.Answer answer) {
    LOG.error(
        "went on without {}, {}, which the webhook on {} refuses with HTTP {}; it is offered again",
        kindOf(item),
        item.id(),
        receiver.host(),
        answer.status());
    startAfresh();
  }

  private static String kindOf(News item) {
    return item instanceof News.OfGap
        ? "a gap"
        : item instanceof News.OfReport ? "a report" : "a suspect";
  }

  /** The limit grows slowly, so that few calls are spent on finding the receiver's own again. */
  private void succeed() {
    int grown = Math.min(ITEMS_MOST, limit + limit / 4 + 1);
    startAfresh();
    limit = grown;
  }

  private void startAfresh() {
    limit = ITEMS_MOST;
    failing = false;
    failures = 0;
    refusals = 0;
    noticeDue = 0;
    noticeTaken = false;
    justNoticed = false;
    refusedWith.clear();
  }

  private void fail(String cause, Duration retryAfter) {
    if (!failing) {
      LOG.warn("the webhook on {} failed, and will be tried again: {}", receiver.host(), cause);
    }
    failing = true;
    long pause =
        Math.min(
            PAUSE_LONGEST.toNanos(), Duration.ofSeconds(1L << Math.min(failures++, 8)).toNanos());
    resumeAt = nanos.getAsLong() + Math.max(pause, retryAfter.toNanos());
  }
}
