package io.causeline.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SecretCodesTest {
  private final SecretCodes codes = new SecretCodes(42);

  @Test
  void everyByteOfATextCountsWhereverItLies() {
    Set<Long> seen = new HashSet<>();
    for (int length = 1; length < 40; length++) {
      for (int at = 0; at < length; at++) {
        String text = "a".repeat(at) + "b" + "a".repeat(length - at - 1);
        ByteWriter among = new ByteWriter().int64(-1);
        Values.write(among, text);
        int end = among.size();

        assertThat(codes.of(among.int64(-1).bytes(), Long.BYTES, end)).isEqualTo(codes.of(text));
        assertThat(seen.add(codes.of(text))).as(text).isTrue();
      }
    }
  }

  @Test
  void aGuardedHashDependsOnTheSecretAndKeepsItsPartition() {
    long hash = Keys.combine(0, Keys.code("order"));
    long guarded = SecretCodes.guard(hash, codes.of("order"));

    assertThat(guarded).isNotEqualTo(SecretCodes.guard(hash, new SecretCodes(43).of("order")));
    assertThat(Keys.partition(guarded)).isEqualTo(Keys.partition(hash));
  }
}
