package io.causeline.engine.slice;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Answers a question about a long time from the few archived slices that concern its subjects. One
 * thread uses it.
 */
final class ArchiveAnswerer {
  /** A question that concerns more slices gets a partial answer, so that others get their turn. */
  private static final int SLICES_MAX = 512;

  /** A search asks about the same slices round after round. */
  private static final int SLICES_KEPT_OPEN = 64;

  private final Archive archive;
  private final long decodedBytesMax;
  private final Answerer answerer;
  private final Map<Stored, ArchivedSlice> open = new LinkedHashMap<>(16, 0.75f, true);
  private long decodedBytes;

  ArchiveAnswerer(Archive archive, long decodedBytesMax) {
    this.archive = archive;
    this.decodedBytesMax = decodedBytesMax;
    answerer = new Answerer(new RecordTypes(), bytes -> decodedBytes += bytes);
  }

  /** What it has found stays in the reply if the disk then fails. */
  void answer(Question question, Reply reply) throws IOException {
    Map<Stored, LongArrayList> concerned = new LinkedHashMap<>();
    if (question.kind() == Question.Kind.PAST) {
      for (long record : question.subjects()) {
        note(concerned, 0, Long.MAX_VALUE, new long[] {record}, ArchivedSlice.keyOfHolder(record));
      }
    } else {
      reply.reachedFrom = archive.firstReaching(question.from());
      long first = Math.max(question.slices()[0], reply.reachedFrom);
      archive.addHoldings(first, question.slices()[1], reply.holdings);
      findConcerned(question, first, question.slices()[1], concerned);
    }
    reply.partial |= concerned.size() > SLICES_MAX;
    try {
      concerned.entrySet().stream()
          .limit(SLICES_MAX)
          .forEach(slice -> answer(question.of(slice.getValue()), slice.getKey(), reply));
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    }
  }

  private void findConcerned(
      Question question, long first, long last, Map<Stored, LongArrayList> concerned)
      throws IOException {
    long[] subjects = question.subjects();
    if (question.kind() == Question.Kind.FUTURE) {
      for (int at = 0; at < subjects.length; at += 2) {
        long[] subject = {subjects[at], subjects[at + 1]};
        long from = Math.max(first, subject[1] + 1);
        note(concerned, from, last, subject, subject[0], ArchivedSlice.keyOfHolder(subject[0]));
      }
    } else {
      boolean steps = question.kind() == Question.Kind.STEPS;
      for (long actor : subjects) {
        note(
            concerned,
            first,
            last,
            new long[] {actor},
            steps ? RecordIndex.stepsKey(actor) : actor);
      }
    }
  }

  /** Notes a subject for each slice in {@code first..last} that has one of its keys. */
  private void note(
      Map<Stored, LongArrayList> concerned, long first, long last, long[] subject, long... keys)
      throws IOException {
    Set<Stored> slices = new LinkedHashSet<>();
    for (long key : keys) {
      archive.find(key, first, last, slices);
    }
    for (Stored slice : slices) {
      concerned
          .computeIfAbsent(slice, unused -> new LongArrayList())
          .addAll(LongArrayList.wrap(subject));
    }
  }

  private void answer(Question question, Stored stored, Reply reply) {
    if (decodedBytes > decodedBytesMax) {
      open.clear();
      decodedBytes = 0;
    } else if (open.size() > SLICES_KEPT_OPEN) {
      open.remove(open.keySet().iterator().next());
    }
    ArchivedSlice slice = open.computeIfAbsent(stored, key -> new ArchivedSlice(archive, key));
    int before = reply.records.size();
    answerer.answer(question, slice.slice, slice, reply);
    // Another monitor may have this slice with more pieces, and so with more that follows.
    for (Vertex record : reply.records.subList(before, reply.records.size())) {
      record.followedIn = stored.head().lacking().isEmpty() ? record.followedIn : 0;
    }
  }
}
