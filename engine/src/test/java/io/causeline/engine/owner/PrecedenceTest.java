package io.causeline.engine.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Slices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrecedenceTest {
  private static final long SECOND = 1_000_000;
  private static final long PRESENT = 1_000 * SECOND;

  private record Standing(int number, long frontier, long waited) implements Precedence.Cursor {
    @Override
    public long nextSlice() {
      return Slices.of(frontier);
    }

    @Override
    public long sealableAt(long time) {
      return time + waited;
    }
  }

  @ParameterizedTest(name = "own {0} s behind, after a wait of {1} s; taken over {2} s: {4} go on")
  @CsvSource({
    "2, 0, 6, 1, 8",
    "5, 0, 9, 1, 12",
    "5, 0, 20, 1, 12",
    "5, 4, 9, 1, 8",
    "2, 0, 20, 1, 20",
    "5, 0, 26, 1, 20",
    "11, 0, 20, 1, 20",
    "5, 0, 9, 20, 20"
  })
  void eightPartitionsAreTakenOverBesideTwelve(
      int ownLag, int waited, int replayLag, int threads, int goOn) {
    List<Standing> all =
        IntStream.range(0, 20)
            .mapToObj(
                at ->
                    new Standing(
                        at, PRESENT - (at < 12 ? ownLag : replayLag) * SECOND, waited * SECOND))
            .toList();
    Set<Standing> ready = new HashSet<>(all);

    Precedence.apply(all, ready, threads, PRESENT);

    assertThat(ready).hasSize(goOn);
  }
}
