package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownClassesTest {
  @ParameterizedTest
  @CsvSource({"7000, 7000", "3000, 5000"})
  void aNeedlessGapVouchesOnlyForTimeThatIsChecked(long checkedThrough, long end) {
    Gap ended = UnknownClasses.needlessUpTo(UnknownClasses.gap("r", "Late", 5000), checkedThrough);

    assertThat(ended.to()).isEqualTo(Times.instant(end));
    assertThat(ended.checkedLate().values()).containsOnly(0L);
  }
}
