package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  @Test
  void fieldsOfEveryWidthComeBackAsLogged() throws IOException {
    var schema = new Schema();
    List<MessageType> types = new ArrayList<>();
    for (int shift = 0; shift < Long.SIZE; shift++) {
      types.add(
          schema.message("M" + shift, Field.number("a"), Field.number("zero"), Field.number("b")));
    }
    var random = new Random(1);
    List<TruthLog> logs = new ArrayList<>();
    List<List<Object>> logged = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      logs.add(TruthLog.inMemory(node, "n" + node, schema, () -> 0));
      for (int i = 0; i < 500; i++) {
        int shift = random.nextInt(types.size());
        long varied = random.nextLong() >> shift;
        long extreme = node == 1 ? Long.MIN_VALUE >> shift : 1;
        logs.get(node).rootSend(types.get(shift), varied, 0, extreme);
        logged.add(List.of(varied, 0L, extreme));
      }
    }

    Fields fields = RunLoader.load(Truth.of(logs), new Progress(line -> {})).fields();

    for (int send = 0; send < logged.size(); send++) {
      assertThat(fields.all(send).values()).containsExactlyElementsOf(logged.get(send));
    }
  }
}
