package io.causeline.ledger.store;

import io.causeline.ledger.SetVersion;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Layout;
import io.causeline.report.Times;
import java.util.List;
import java.util.stream.Stream;

/**
 * When people last decided on a set's text, oldest first. To apply the installed text again is such
 * a decision too, though it makes no version. Two histories that have parted never share a later
 * time, so one copy knows all of another's decisions just if it has the other's last.
 */
record SetApplies(List<Long> times) {
  private static final int KEPT = 200;

  /** Before format 14, only the versions are known. A set that never was has the time 0. */
  static SetApplies of(String set, Database.Source stored) {
    SetApplies known = stored.get(Layout.appliesOf(set), SetApplies.class);
    if (known != null) {
      return known;
    }
    Stream<Long> versions =
        SetHistory.read(stored, set, 0).stream().map(SetVersion::appliedAt).map(Times::micros);
    return new SetApplies(Stream.concat(Stream.of(0L), versions).toList());
  }

  long last() {
    return times.get(times.size() - 1);
  }

  SetApplies plus(long time) {
    return new SetApplies(
        Stream.concat(times.stream().skip(times.size() < KEPT ? 0 : 1), Stream.of(time)).toList());
  }

  void store(String set, Database.Writing writing) {
    writing.put(Layout.appliesOf(set), this);
  }
}
