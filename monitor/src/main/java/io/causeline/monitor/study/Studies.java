package io.causeline.monitor.study;

import io.causeline.api.Refusal;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.map.Mapping;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.Window;
import io.causeline.engine.story.BadQuery;
import io.causeline.engine.suggest.Suggesting;
import io.causeline.engine.trial.Recorded;
import io.causeline.engine.trial.RuleTrial;
import io.causeline.engine.trial.TrialRoom;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.monitor.check.SpillingState;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.story.Stories;
import io.causeline.report.Times;
import io.causeline.report.study.Progress;
import io.causeline.report.study.Study;
import io.causeline.rules.CatalogCheck;
import io.causeline.rules.Explanation;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The studies that this monitor's clients have asked for. Each goes on between its client's
 * requests, for as long as those keep coming.
 */
public final class Studies {
  /** So many run at once, if the heap has room. The others wait their turn. */
  private static final int AT_ONCE = 2;

  private static final int JOBS_MOST = 8;
  private static final long WAIT_MILLIS = 1_500;
  private static final long WANTED_MICROS = Timing.PROMISE;

  /** The part of all studies' heap that one takes. The rest is enough for a small second one. */
  private static final double PART_OF_ONE = 0.8;

  /**
   * What all studies together may use.
   *
   * @param spillBytes the most disk in {@code folder} for one trial's state, while it runs. It
   *     takes as much again for the slices that it has read, if the disk has plenty
   * @param executor it must start each task at once, at a lower priority than checking has
   */
  public record Means(
      HeapPool pool,
      long heapBytes,
      Path folder,
      long spillBytes,
      int threads,
      Executor executor) {}

  private final class Job {
    final String id = UUID.randomUUID().toString();
    final Keepers keepers = stories.keepers(this::isWanted, micros -> reached = micros);
    final Window window;
    final CompletableFuture<Record> result;
    volatile long askedAt = now();
    volatile long reached;
    volatile boolean hasBegun;
    volatile boolean hasEnded;

    Job(Study study) {
      Situation situation = keepers.situation();
      window = Window.of(study.period(), situation);
      long from = RuleTrial.readsFrom(window);
      var recorded = new Recorded(InstalledReader.read(around.ledger(), situation, from));
      Function<TrialRoom, Record> work = prepare(study, recorded);
      result = CompletableFuture.supplyAsync(() -> run(work), means.executor);
    }

    /** A bad file is refused here, before it waits for its turn. */
    private Function<TrialRoom, Record> prepare(Study study, Recorded recorded) {
      if (study instanceof Study.OfRules file) {
        RuleSet rules = compile(file, recorded);
        List<String> doubts = doubts(file, rules, recorded);
        return room -> new RuleTrial(rules, recorded, keepers, room).run(window).warningOf(doubts);
      } else if (study instanceof Study.OfFlows flows) {
        String key = flows.key();
        return room ->
            key == null
                ? Suggesting.keys(recorded)
                : new Suggesting(key, flows.limit(), recorded, keepers, room).run(window);
      }
      String start = ((Study.OfMessages) study).start();
      return room -> new Mapping(start, keepers, room.executor(), room.heapBytes()).run(window);
    }

    private Record run(Function<TrialRoom, Record> work) {
      long bytes = takeHeap();
      for (; bytes == 0; bytes = takeHeap()) {
        keepers.pause();
      }
      hasBegun = true;
      long cached = Math.min(means.spillBytes / 2, means.folder.toFile().getUsableSpace() / 16);
      try (var spill = scratch("state", means.spillBytes);
          var indexes = scratch("indexes", cached);
          var batches = scratch("batches", cached)) {
        try {
          return work.apply(
              new TrialRoom(
                  bytes,
                  spill,
                  indexes,
                  batches,
                  means.threads,
                  means.executor,
                  ChainShape::groupId));
        } finally {
          for (SpillingState file : List.of(spill, indexes, batches)) {
            file.release();
          }
        }
      } catch (IOException noDisk) {
        throw Refusal.unavailable("this monitor cannot make a scratch file: " + noDisk);
      } finally {
        hasEnded = true;
        giveBack(bytes);
      }
    }

    private SpillingState scratch(String use, long bytes) throws IOException {
      Path file = means.folder.resolve("study-" + id + "-" + use);
      return new SpillingState(file, 0, bytes, around.counters());
    }

    boolean isWanted() {
      return !hasEnded && isAskedAbout();
    }

    boolean isAskedAbout() {
      return now() - askedAt < WANTED_MICROS;
    }
  }

  private final Surroundings around;
  private final Stories stories;
  private final Means means;
  private final HeapPool.Share heap;
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();
  private long heldBytes;
  private int running;

  public Studies(Surroundings around, Stories stories, Means means) {
    this.around = around;
    this.stories = stories;
    this.means = means;
    heap = means.pool.share(HeapPool.Use.STUDIES, means.heapBytes);
  }

  /**
   * The result, or after a moment a {@link Progress}. A job that is not known here begins again.
   */
  public Record answer(Study study, @Nullable String jobId) {
    Job known = jobId == null ? null : jobs.get(jobId);
    Job job = known != null ? known : begin(study);
    job.askedAt = now();
    try {
      Record result = job.result.get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
      jobs.remove(job.id);
      return result;
    } catch (TimeoutException goesOn) {
      return new Progress(
          job.id,
          Times.instant(job.window.from()),
          Times.instant(job.window.to()),
          Times.instant(Math.min(job.window.to(), Math.max(job.window.from(), job.reached))),
          !job.hasBegun || stories.checkingIsLate());
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("this monitor is stopping");
    } catch (ExecutionException failed) {
      jobs.remove(job.id);
      throw Stories.refusalFor(failed.getCause());
    }
  }

  private Job begin(Study study) {
    synchronized (jobs) {
      jobs.values().removeIf(job -> !job.isAskedAbout());
      if (jobs.size() >= JOBS_MOST) {
        throw Refusal.unavailable("this monitor is busy with " + JOBS_MOST + " other studies");
      }
      try {
        Job job = new Job(study);
        jobs.put(job.id, job);
        return job;
      } catch (BadQuery bad) {
        throw Stories.refusalFor(bad);
      }
    }
  }

  private static RuleSet compile(Study.OfRules file, Recorded recorded) {
    try {
      RuleSet rules = recorded.compile(file.name(), file.text());
      if (rules.rules().isEmpty()) {
        throw Refusal.badInput(file.name() + " holds no rule");
      }
      return rules;
    } catch (RuleException bad) {
      throw Refusal.badInput(String.valueOf(bad.getMessage()));
    }
  }

  /** What the command warns of before it asks for a trial. */
  private static List<String> doubts(Study.OfRules file, RuleSet rules, Recorded recorded) {
    List<String> doubts = new ArrayList<>(Explanation.warnings(rules));
    try {
      CatalogCheck.check(file.name(), file.text(), recorded.catalog())
          .forEach(it -> doubts.add(it.toString()));
    } catch (RuleException bad) {
      throw Refusal.badInput(String.valueOf(bad.getMessage()));
    }
    return doubts;
  }

  /** 0 while checking, or other studies, leave too little. */
  private synchronized long takeHeap() {
    long bytes =
        Math.min(
            heap.roomWith(heldBytes) - heldBytes, (long) (PART_OF_ONE * (double) means.heapBytes));
    if (running == AT_ONCE || bytes < means.heapBytes / 8) {
      return 0;
    }
    running++;
    heldBytes += bytes;
    heap.hold(heldBytes);
    return bytes;
  }

  private synchronized void giveBack(long bytes) {
    running--;
    heldBytes -= bytes;
    heap.hold(heldBytes);
  }

  private long now() {
    return around.monotonic().getAsLong();
  }
}
