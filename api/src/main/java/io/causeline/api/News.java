package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a webhook keeps of one change in the feed until it is posted. */
sealed interface News {
  long position();

  String id();

  /** A report, without its chain. */
  record OfReport(
      long position, String id, Notification.Kind kind, String summary, @Nullable String ruleText)
      implements News {

    static OfReport of(long position, Report report) {
      var kind =
          new Notification.Kind(
              report.rule(), report.clause(), report.assumptions(), report.neverMatched());
      return new OfReport(position, report.id(), kind, report.summary(), report.ruleText());
    }
  }

  /** A gap, without its suspects and keys. */
  record OfGap(long position, Gap gap) implements News {
    static OfGap of(long position, Gap gap) {
      return new OfGap(position, gap.withSuspects(List.of()).withKeys(null));
    }

    @Override
    public String id() {
      return gap.id();
    }
  }
}
