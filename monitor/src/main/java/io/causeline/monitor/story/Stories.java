package io.causeline.monitor.story;

import io.causeline.api.Refusal;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.slice.stored.ArchiveKeeper;
import io.causeline.engine.slice.stored.HeldRecords;
import io.causeline.engine.story.BadQuery;
import io.causeline.engine.story.Respondent;
import io.causeline.engine.story.Telling;
import io.causeline.ledger.ReportSearch;
import io.causeline.monitor.check.KeyStage;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.check.Situations;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import io.causeline.monitor.runaway.Runaways;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the stories that this monitor's clients ask for, and answers for other monitors' stories. A
 * long one goes on between a client's requests, for as long as those keep coming.
 */
public final class Stories implements AutoCloseable {
  /** So many are told at once. The others wait their turn. */
  public static final int TELLERS = 2;

  private static final int JOBS_MOST = 16;
  private static final long FIRST_WAIT_MILLIS = 2_000;
  private static final long LATER_WAIT_MILLIS = 1_000;
  private static final long WANTED_MICROS = Timing.PROMISE;

  /** The parts of this monitor that a story reads. */
  public record Parts(
      Rulebook rulebook,
      Supplier<Assignment> assignment,
      PieceSource log,
      ArchiveKeeper archive,
      KeyStage keys,
      Runnable wakeKeys,
      Runaways runaways,
      WorkGuard guard) {}

  private final class Job {
    final String id = UUID.randomUUID().toString();
    final StoryQuery query;
    final Telling telling;
    final long subject;
    final ClusterSources sources;
    final CompletableFuture<Story> story;
    volatile long askedAt = now();

    Job(StoryQuery query, Telling telling) {
      this.query = query;
      this.telling = telling;
      subject = Keys.code(query.key() != null ? query.key() : query.actor());
      sources =
          new ClusterSources(
              around,
              post,
              subject,
              gaps,
              new StoryThrottle(Stories.this::checkingIsLate, this::mayGoOn));
      story = CompletableFuture.supplyAsync(this::tell, tellers);
    }

    private Story tell() {
      // A client comes here as soon as its last monitor has died, which shows only a little later.
      long deathsShowAt = now() + 2 * Timing.MONITOR_SILENT;
      new StoryThrottle(
              () -> parts.runaways.isStoryInDoubt(subject) && now() < deathsShowAt, this::mayGoOn)
          .awaitTurn();
      return watched(WorkGuard.Kind.TELLING, subject, () -> telling.tell(sources));
    }

    private boolean mayGoOn() {
      return mayRead(subject) && isWanted();
    }

    boolean isWanted() {
      return now() - askedAt < WANTED_MICROS;
    }
  }

  private final Surroundings around;
  private final Parts parts;
  private final Executor tellers;
  private final StoryPost post;
  private final Situations situations;
  private final GapTimes gaps = new GapTimes();
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public Stories(Surroundings around, Parts parts, Executor tellers, Executor answering) {
    this.around = around;
    this.parts = parts;
    this.tellers = tellers;
    post = new StoryPost(around, parts.runaways, answering, this::answer);
    situations = new Situations(around, parts.rulebook, parts.assignment);
  }

  /** Takes a message of {@link Topic#STORY}. Any thread may call it. */
  public void received(String peer, byte[] body) {
    post.received(peer, body);
  }

  /** The story, or after a moment its progress. A job that is not known here begins again. */
  public Story tell(StoryQuery query, @Nullable String jobId) {
    Job known = jobId == null ? null : jobs.get(jobId);
    Job job = known != null && known.query.equals(query) ? known : begin(query, latestReported());
    job.askedAt = now();
    try {
      Story story =
          job.story.get(
              known == null ? FIRST_WAIT_MILLIS : LATER_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      jobs.remove(job.id);
      return story;
    } catch (TimeoutException goesOn) {
      Instant reached = Times.instant(Math.min(job.telling.to, job.sources.searchedBackTo));
      return Story.unfinished(
          Times.instant(job.telling.from),
          Times.instant(job.telling.to),
          new Story.Progress(job.id, reached, checkingIsLate()));
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("this monitor is stopping");
    } catch (ExecutionException failed) {
      jobs.remove(job.id);
      throw refusalFor(failed.getCause());
    }
  }

  /** What a client is told of a story's or a study's failure. */
  public static RuntimeException refusalFor(@Nullable Throwable failure) {
    if (failure instanceof CompletionException ofAnotherThread) {
      return refusalFor(ofAnotherThread.getCause());
    } else if (failure instanceof BadQuery) {
      return Refusal.badInput(String.valueOf(failure.getMessage()));
    } else if (failure instanceof CancellationException) {
      return Refusal.unavailable("the search was given up");
    }
    return failure instanceof RuntimeException known ? known : new IllegalStateException(failure);
  }

  private long latestReported() {
    List<Report> latest =
        around.ledger().archive().proven().search(ReportSearch.ALL, null, 1).reports();
    return latest.isEmpty() ? 0 : Times.micros(latest.get(0).settledAt());
  }

  private synchronized Job begin(StoryQuery query, long reported) {
    jobs.values().removeIf(job -> !job.isWanted());
    Situation situation = currentSituation();
    if (jobs.values().stream().filter(job -> !job.story.isDone()).count() >= JOBS_MOST) {
      throw Refusal.unavailable("this monitor is busy with " + JOBS_MOST + " other traces");
    }
    try {
      var captured = CapturePlan.decode(parts.rulebook.current().plan());
      Job job = new Job(query, new Telling(query, situation, captured, reported));
      jobs.put(job.id, job);
      return job;
    } catch (BadQuery bad) {
      throw refusalFor(bad);
    }
  }

  private byte @Nullable [] answer(long subject, byte[] message, BooleanSupplier isWanted) {
    var throttle =
        new StoryThrottle(this::checkingIsLate, () -> !closed && isWanted.getAsBoolean());
    throttle.awaitTurn();
    return this.<byte @Nullable []>watched(
        WorkGuard.Kind.READING, subject, () -> read(message, throttle));
  }

  private byte @Nullable [] read(byte[] message, StoryThrottle throttle) {
    Situation situation = situation();
    if (situation == null) {
      return null;
    }
    return Respondent.answer(
        message,
        heldRecords(situation, throttle),
        triggers -> {
          var times = parts.keys.decidedBy(triggers);
          parts.wakeKeys.run();
          return throttle.await(times);
        });
  }

  HeldRecords heldRecords(Situation situation, StoryThrottle throttle) {
    return new HeldRecords(parts.log, parts.archive, situation, around.peers().self(), throttle);
  }

  /** The records for one study. It ends once {@code isWanted} is false. */
  public Keepers keepers(BooleanSupplier isWanted, LongConsumer onReached) {
    var throttle =
        new StoryThrottle(
            this::checkingIsLate, () -> mayRead(ClusterKeepers.SUBJECT) && isWanted.getAsBoolean());
    return new ClusterKeepers(this, post, throttle, onReached);
  }

  private boolean mayRead(long subject) {
    if (parts.runaways.monitorsToRisk(subject) == 0) {
      throw Refusal.unavailable(
          "two monitors stopped while this trace filled their heaps, so it is refused for "
              + Runaways.STORY_REFUSED_MINUTES
              + " minutes");
    }
    return !closed;
  }

  Situation currentSituation() {
    Situation situation = situation();
    if (situation == null || !around.isCurrent(around.ledger().view())) {
      throw Refusal.unavailable("this monitor is not in touch with a majority");
    }
    return situation;
  }

  private synchronized @Nullable Situation situation() {
    return situations.now();
  }

  private <T extends @Nullable Object> T watched(
      WorkGuard.Kind kind, long subject, Supplier<T> work) {
    WorkGuard.Hand hand = parts.guard.hand();
    hand.begin(kind, subject, Slices.of(around.clock().now()));
    try {
      return work.get();
    } finally {
      // A story that throws costs only its own answer.
      hand.end(false);
    }
  }

  /** A story pauses before any rule gives way. Waiting for a silent node takes no processor. */
  public boolean checkingIsLate() {
    return parts.keys.judging().frontier() != 0
        && StoryThrottle.isLate(parts.keys.ownLagMicros(), parts.keys.workLagMicros())
        && !Surroundings.isIdle(around.ledger().view());
  }

  private long now() {
    return around.monotonic().getAsLong();
  }

  @Override
  public void close() {
    closed = true;
  }
}
