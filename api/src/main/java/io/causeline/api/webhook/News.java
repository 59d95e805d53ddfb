package io.causeline.api.webhook;

import io.causeline.report.Gap;
import io.causeline.report.HangsOn;
import io.causeline.report.Report;
import io.causeline.report.Triage;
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
      return of(position, report, /* suspected= */ false);
    }

    private static OfReport of(long position, Report report, boolean suspected) {
      HangsOn doubt = report.hangsOn();
      var kind =
          new Notification.Kind(
              report.rule(),
              report.clause(),
              report.assumptions(),
              report.neverMatched(),
              report.noLossDiscounted(),
              report.noRootBetween(),
              report.triage() == Triage.REGRESSED,
              suspected,
              doubt == null ? null : doubt.gap());
      return new OfReport(position, report.id(), kind, report.summary(), report.ruleText());
    }
  }

  /** A suspect, likewise. */
  record OfSuspect(OfReport report) implements News {
    static OfSuspect of(long position, Report suspect) {
      return new OfSuspect(OfReport.of(position, suspect, /* suspected= */ true));
    }

    @Override
    public long position() {
      return report.position();
    }

    @Override
    public String id() {
      return report.id();
    }
  }

  /** A suspect that has proved to be no violation. */
  record OfCleared(long position, String id) implements News {}

  /** A suspect that has become a quiet report. */
  record OfConfirmed(long position, String id) implements News {}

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
