package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Samples;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Gap;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In entries of earlier formats, monitors themselves say what they have checked late. */
class CheckedLateTest {
  private static final int LAST_STATED = 11;
  private static final Instant END = Samples.START.plusSeconds(60);
  private static final Gap GAP = Samples.keyedGap("g", 0, 2).endingAt(END);

  private OneStore store;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    store = new OneStore(dir);
    store.format = LAST_STATED;
  }

  @AfterEach
  void close() throws Exception {
    store.close();
  }

  @Test
  void aStatementOfAPartCanOnlyTakeItAway() {
    Gap part = GAP.startingAt(END.minusSeconds(5));
    state(GAP);
    assertThat(state(part.checkedLateIn(3, 0))).isEmpty();
    assertThat(state(GAP.checkedLateIn(3, 0))).isEqualTo(Map.of(3, 0L));
    assertThat(state(part)).isEqualTo(Map.of(3, 0L));
    assertThat(state(part.checkedLateIn(3, 1))).isEmpty();
  }

  @Test
  void itGoesWhenTheGapGainsTimeOrKeys() {
    state(GAP.checkedLateIn(3, 0));
    assertThat(state(Samples.keyedGap("g", 2, 3))).isEmpty();
    assertThat(state(GAP.checkedLateIn(3, 0))).isNotEmpty();
    assertThat(state(GAP.endingAt(END.plusSeconds(1)))).isEmpty();
  }

  @Test
  void whatFormatSixStoredIsNotBelieved() {
    store.format = 6;
    state(GAP);
    long before = store.view().sequence();
    assertThat(state(GAP.startingAt(END).checkedLateIn(3, 0))).isEmpty();
    assertThat(store.view().sequence()).as("as its own release applied it").isEqualTo(before + 1);

    store.format = LAST_STATED;
    assertThat(state(GAP)).isEmpty();
    assertThat(state(GAP.checkedLateIn(4, 0))).isEqualTo(Map.of(4, 0L));
  }

  private Map<Integer, Long> state(Gap gap) {
    assertThat(store.apply(new Command.Submit(Samples.findings(List.of(), List.of(gap))))).isNull();
    return store.query(stored -> stored.gap("g")).orElseThrow().checkedLate();
  }
}
