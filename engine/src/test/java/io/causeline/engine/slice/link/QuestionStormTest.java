package io.causeline.engine.slice.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.RuleException;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import org.junit.jupiter.api.Test;

class QuestionStormTest extends OneSliceOwner {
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
  public void toKeyOwner(String monitor, byte[] message) {}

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
    long[] record = {Stamp.record(1, 1)};
    var question =
        new Question(Question.Kind.PAST, Walk.OWN, new long[] {FIRST}, record, 0, now, 9);
    Letters letters = new Letters();
    for (int ticket = 0; ticket < 10; ticket++) {
      question.write(letters.begin("", Messages.Part.QUESTION).varint(ticket));
    }
    letters.send(owner::receive);
    linking.clear();
    tick();
    return linking.size();
  }
}
