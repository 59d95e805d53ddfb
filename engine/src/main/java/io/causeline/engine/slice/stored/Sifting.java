package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.slice.answer.KeptSlice;
import io.causeline.engine.slice.link.Unstored;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks this monitor's archive which slices a question concerns. After a takeover, the slices that
 * the dead monitor had linked have no index here, and one search can span a minute of them. The
 * archive has their keys, so only the few that it names need be linked again.
 */
public final class Sifting {
  /** More subjects than this concern most slices anyway. */
  private static final int SUBJECTS_MAX = 256;

  /** A slow disk must not hold up a search of recent time. */
  private static final long AWAITED_MICROS = Timing.RETRY;

  private record Result(Holdings searched, LongSet concerned) {}

  private final CompletableFuture<@Nullable Result> result;
  private final long begunAt;

  /** {@code whenDone} is run on any thread. */
  public Sifting(ArchiveKeeper old, Question question, long now, Runnable whenDone) {
    begunAt = now;
    result = old.beforeWriting(archive -> sift(archive, old.waitingSlices(), question));
    var unused = result.thenRun(whenDone);
  }

  public static boolean suits(Question question) {
    return (question.kind() == Question.Kind.FUTURE
            || question.kind() == Question.Kind.INCARNATIONS)
        && question.subjects().length <= SUBJECTS_MAX;
  }

  private static Result sift(Archive archive, List<Unstored> waiting, Question question)
      throws IOException {
    var slices = LongStream.of(question.slices()).summaryStatistics();
    LongSet concerned = new LongOpenHashSet();
    ArchiveAnswerer.concerned(archive, question, slices.getMin(), slices.getMax())
        .keySet()
        .forEach(stored -> concerned.add(stored.head().slice()));
    Holdings searched = archive.soundHoldings(slices.getMin(), slices.getMax());
    // In a burst the spare copies wait for the disk, with their keys on the heap.
    LongSet asked = new LongOpenHashSet(question.slices());
    List<SubjectKeys> subjects = SubjectKeys.of(question);
    for (Unstored slice : waiting) {
      Stored.Head head = slice.head();
      if (asked.contains(head.slice())) {
        searched.add(head.lacking(), head.slice(), head.lastSlice());
        if (subjects.stream().anyMatch(subject -> subject.mayConcern(slice))) {
          concerned.add(head.slice());
        }
      }
    }
    return new Result(searched, concerned);
  }

  public boolean isAwaited(long now) {
    return !result.isDone() && now - begunAt < AWAITED_MICROS;
  }

  /** Whether the slice surely has nothing for the question, but in the pieces that it lacks. */
  public boolean rulesOut(KeptSlice slice) {
    Result known = result.getNow(null);
    long number = slice.number();
    return known != null
        && !known.concerned.contains(number)
        && known.searched.cover(number, number, node -> !slice.lacking.contains(node));
  }
}
