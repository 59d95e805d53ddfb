package io.causeline.conformance;

import io.causeline.report.BuiltIns;
import io.causeline.report.Event;
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import java.util.ArrayList;
import java.util.List;

/**
 * What a report must explain. The verifier cannot ask it, as it also reads older releases' reports.
 */
final class Reasons {
  private Reasons() {}

  static List<String> lackedBy(Report report) {
    List<String> lacking = new ArrayList<>();
    if (!report.complete()
        && report.events().stream()
            .flatMap(event -> event.remarks().stream())
            .noneMatch(remark -> remark.kind() == Remark.Kind.CUT)) {
      lacking.add("unexplained: " + report.id() + " does not say where it is incomplete");
    }
    for (Event match : report.events()) {
      Standing standing = match.standing();
      if (standing != null
          && report.events().stream()
              .anyMatch(it -> it.id().equals(standing.fork()) && !BuiltIns.isOwnSend(it))) {
        lacking.add("unexplained: a fork of " + report.id() + " is no send of the application's");
      }
    }
    return lacking;
  }
}
