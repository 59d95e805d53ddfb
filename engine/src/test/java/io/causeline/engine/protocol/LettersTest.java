package io.causeline.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LettersTest {
  @Test
  void manyPartsForOneMonitorGoInSeveralLetters() {
    Letters letters = new Letters();
    for (int part = 0; part < 10; part++) {
      letters.begin("a", Messages.Part.REPLY).blob(new byte[1 << 20]);
    }
    List<Integer> megabytes = new ArrayList<>();

    letters.send((monitor, message) -> megabytes.add(message.length >> 20));

    assertThat(megabytes).containsExactly(4, 4, 2);
  }
}
