package io.causeline.engine.slice.stored;

import io.causeline.engine.protocol.Question;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * One subject of a question, and the keys of the slices that may have an answer about it.
 *
 * @param subject its words in the question
 * @param firstSlice earlier slices have been asked already
 */
record SubjectKeys(LongList subject, long firstSlice, LongList keys) {
  static List<SubjectKeys> of(Question question) {
    List<SubjectKeys> all = new ArrayList<>();
    long[] subjects = question.subjects();
    for (int at = 0; at < subjects.length; at++) {
      long id = subjects[at];
      switch (question.kind()) {
        case PAST ->
            all.add(new SubjectKeys(LongList.of(id), 0, LongList.of(Unstored.keyOfHolder(id))));
        case INCARNATIONS -> all.add(new SubjectKeys(LongList.of(id), 0, LongList.of(id)));
        case FUTURE -> {
          long askedThrough = subjects[++at];
          var keys = LongList.of(id, Unstored.keyOfHolder(id), Unstored.keyOfFollowers(id));
          all.add(new SubjectKeys(LongList.of(id, askedThrough), askedThrough + 1, keys));
        }
        default -> throw new WireException("an archive cannot answer " + question.kind());
      }
    }
    return all;
  }

  boolean mayConcern(Unstored slice) {
    return slice.head().slice() >= firstSlice && keys.longStream().anyMatch(slice.keys()::mayHave);
  }
}
