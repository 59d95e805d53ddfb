package io.causeline.engine.slice.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.RuleException;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuestionStormTest extends OneSliceOwner {
  private final List<String> answered = new ArrayList<>();
  private long stopwatch;
  private long microsPerReading;

  QuestionStormTest() throws RuleException {
    config.stopwatch = () -> stopwatch += microsPerReading;
    startAt(START + 1_000, 1);
    now = START + 3 * Slices.MICROS;
    node.setClock();
    node.flush();
  }

  @Override
  public void toKeyOwner(String monitor, byte[] message) {
    answered.add(monitor);
  }

  @Test
  void aNarrowQuestionWaitsForNoWideSearch() {
    microsPerReading = 25_000;
    ask("searcher", 500, 4_096);
    ask("reporter", 1, 49);
    tick();

    assertThat(answered).containsExactly("reporter", "searcher");
  }

  @Test
  void wideSearchesGoOnAmongAnyNumberOfNarrowQuestions() {
    microsPerReading = 25_000;
    ask("reporter", 500, 49);
    ask("searcher", 1, 4_096);
    tick();

    assertThat(answered).contains("searcher");
  }

  @Test
  void questionsThatDecodeLittleAreSharedForAsLongAsTheyFillTheirTurns() {
    microsPerReading = 25_000;
    assertThat(helpersCalledInATurn()).isZero();
    assertThat(helpersCalledInATurn()).isOne();

    microsPerReading = 100;
    assertThat(helpersCalledInATurn()).isOne();
    assertThat(helpersCalledInATurn()).isZero();
  }

  private int helpersCalledInATurn() {
    ask("", 10, 9);
    linking.clear();
    tick();
    return linking.size();
  }

  private void ask(String monitor, int times, int limit) {
    long[] record = {Stamp.record(1, 1)};
    var question =
        new Question(Question.Kind.PAST, Walk.OWN, new long[] {FIRST}, record, 0, now, limit);
    Letters letters = new Letters();
    for (int ticket = 0; ticket < times; ticket++) {
      question.write(letters.begin(monitor, Messages.Part.QUESTION).varint(ticket));
    }
    letters.send(owner::receive);
  }
}
