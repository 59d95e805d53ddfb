package io.causeline.engine.slice.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a takeover, searches need the indexes of old slices while new ones wait to be linked. */
class LinkerTurnsTest extends OneSliceOwner {
  private static final int OLD_SLICES = 4;
  private static final int BACKLOG = 20;

  private final List<Messages.Part> sent = new ArrayList<>();

  LinkerTurnsTest() throws RuleException {
    config.threads = 1;
  }

  @Test
  void aSearchAndABacklogTakeTurns() {
    for (int slice = 0; slice < OLD_SLICES + BACKLOG; slice++) {
      startAt(START + slice * Slices.MICROS + 10, slice);
      now += Slices.MICROS;
      node.flush();
    }
    for (int slice = OLD_SLICES; slice < OLD_SLICES + BACKLOG; slice++) {
      ask(FIRST + slice);
    }
    long[] old = {FIRST, FIRST + 1, FIRST + 2, FIRST + 3};
    Letters letters = new Letters();
    ByteWriter out = letters.begin("", Messages.Part.QUESTION).varint(1);
    new Question(Question.Kind.INCARNATIONS, Walk.ORDER, old, new long[] {7}, START, now, 0)
        .write(out);
    out.signed(0);
    letters.send(owner::receive);
    while (!linking.isEmpty()) {
      linkAll();
    }

    assertThat(sent).hasSize(BACKLOG + 1);
    assertThat(sent.indexOf(Messages.Part.REPLY)).isBetween(OLD_SLICES - 1, OLD_SLICES + 2);
  }

  @Override
  public void toKeyOwner(String monitor, byte[] message) {
    sent.add(Messages.next(new ByteReader(message)));
  }
}
