package io.causeline.engine.slice.answer;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Team;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.slice.link.RecordFinder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one turn's questions, on several threads if they decode much. Ten times the messages give
 * ten times the questions, about pieces of ten times the size.
 */
public final class Answering {
  /** Decoding less than this takes about as long as waking other threads. */
  private static final long BYTES_WORTH_SHARING = 1 << 20;

  private static final int THREADS_MAX = 6;

  /** A question whose slices are all at hand. */
  public static final class Task {
    public final List<KeptSlice> slices;
    public final Reply reply;
    private final Question question;

    /** Tidying may take the index from a slice whose turn has not come. */
    private final List<@Nullable RecordFinder> indexes = new ArrayList<>();

    private int searched;

    public Task(Question question, List<KeptSlice> slices, long bytesMax) {
      reply = new Reply(bytesMax);
      this.question = question;
      this.slices = slices;
      slices.forEach(slice -> indexes.add(slice.index));
    }

    private boolean isDone() {
      return searched == slices.size();
    }
  }

  private final KeptSlices kept;
  private final Team team;
  private final WorkGuard guard;
  private final List<Answerer> answerers;
  private final AtomicLong decodedBytes = new AtomicLong();

  /** One turn's questions can decode more than the heap holds, so it is tidied after so much. */
  private final long bytesAtOnce;

  public Answering(EngineConfig config, RecordTypes types, KeptSlices kept) {
    this.kept = kept;
    guard = config.guard;
    team = new Team(Math.min(THREADS_MAX, config.threads), config.executor);
    answerers =
        Stream.generate(() -> new Answerer(types, decodedBytes::addAndGet))
            .limit(team.size())
            .toList();
    bytesAtOnce = config.sliceBytes / 8;
  }

  /** {@code areSlow} says that those before them took long, so that they are shared at once. */
  public void answer(List<Task> tasks, boolean areSlow, long now) {
    List<Task> left = new ArrayList<>(tasks);
    if (!areSlow) {
      left.forEach(task -> advance(task, 0, Math.min(bytesAtOnce, BYTES_WORTH_SHARING)));
    }
    while (true) {
      kept.noteDecoded(decodedBytes.getAndSet(0));
      left.removeIf(Task::isDone);
      if (left.isEmpty()) {
        return;
      }
      kept.tidy(now);
      team.forEach(left.size(), (thread, item) -> advance(left.get(item), thread, bytesAtOnce));
    }
  }

  private void advance(Task task, int thread, long bytesMax) {
    for (; !task.isDone() && decodedBytes.get() <= bytesMax; task.searched++) {
      KeptSlice slice = task.slices.get(task.searched);
      RecordFinder index = task.indexes.get(task.searched);
      if (guard.isGivenUp(WorkGuard.Kind.SLICE, slice.number())) {
        task.reply.partial = true;
        task.reply.metGivenUpSlice = true;
        continue;
      }
      guard.run(
          WorkGuard.Kind.SLICE,
          slice.number(),
          slice.number(),
          () -> answerers.get(thread).answer(task.question, slice, index, task.reply));
    }
  }
}
