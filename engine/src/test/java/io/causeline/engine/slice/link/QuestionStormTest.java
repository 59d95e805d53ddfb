package io.causeline.engine.slice.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {49, 4_096})
  void aRuleWaitsForNoOtherRulesQuestions(int limit) {
    microsPerReading = 25_000;
    ask("costly", 500, limit);
    ask("cheap", 1, limit);
    tick();

    assertThat(answered).contains("cheap");
  }

  @Test
  void aQuestionThatIsRepeatedWhileItWaitsIsAnsweredOnce() {
    microsPerReading = 25_000;
    for (int repeat = 0; repeat < 5; repeat++) {
      ask("impatient", 40, 49);
    }
    tick();
    tick();
    assertThat(answered).hasSize(1);

    // The answer may have been lost.
    ask("impatient", 40, 49);
    tick();
    assertThat(answered).hasSize(2);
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

  /** Each monitor asks for a rule of its own. */
  private void ask(String monitor, int times, int limit) {
    long[] record = {Stamp.record(1, 1)};
    var question =
        new Question(Question.Kind.PAST, Walk.OWN, new long[] {FIRST}, record, 0, now, limit);
    Letters letters = new Letters();
    for (int ticket = 0; ticket < times; ticket++) {
      ByteWriter out = letters.begin(monitor, Messages.Part.QUESTION).varint(ticket);
      question.write(out);
      out.signed(monitor.hashCode());
    }
    letters.send(owner::receive);
  }
}
