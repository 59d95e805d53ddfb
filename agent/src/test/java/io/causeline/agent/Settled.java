package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies a node's outcomes to their records, so that no test depends on a handler's speed. */
final class Settled {
  private Settled() {}

  /** The records by id. It fails if one names a step that is tentative or withdrawn. */
  static Map<Long, Entry> of(List<Entry> shipped) {
    Map<Long, Entry> byId = new LinkedHashMap<>();
    Set<Long> unconfirmed = new HashSet<>();
    for (Entry entry : shipped) {
      if (entry.kind() == RecordKind.WITHDRAWN) {
        if (requireNonNull(byId.remove(entry.cause())).kind() != RecordKind.TENTATIVE) {
          throw new AssertionError("this withdraws a record that was sure: " + entry);
        }
      } else if (entry.kind() == RecordKind.CONFIRMED) {
        unconfirmed.remove(entry.cause());
        byId.put(entry.cause(), confirm(requireNonNull(byId.get(entry.cause())), entry.role()));
      } else if (unconfirmed.contains(entry.previous()) || unconfirmed.contains(entry.cause())) {
        throw new AssertionError("this follows a step that was not confirmed: " + entry);
      } else {
        byId.put(entry.id(), entry);
        if (entry.kind() == RecordKind.TENTATIVE) {
          unconfirmed.add(entry.id());
        }
      }
    }
    return byId;
  }

  /** It fails if a node has exited cleanly, with no loss, and left a record undecided. */
  static void requireOutcomes(Transcript node) {
    if (node.headers().stream().anyMatch(BatchHeader::last)
        && node.notices().stream().noneMatch(Notice.Loss.class::isInstance)) {
      assertThat(of(node.entries()).values()).filteredOn(Settled::isUndecided).isEmpty();
    }
  }

  private static boolean isUndecided(Entry entry) {
    return entry.kind() == RecordKind.TENTATIVE || entry.role().provisional();
  }

  private static Entry confirm(Entry open, Role outcome) {
    if (!isUndecided(open)) {
      throw new AssertionError("this was decided before its outcome: " + open);
    }
    return new Entry(
        open.id(),
        open.kind() == RecordKind.TENTATIVE ? RecordKind.STEP : open.kind(),
        open.clock(),
        open.role().confirmedAs(outcome),
        open.actorId(),
        open.identity(),
        open.step(),
        open.onStrand(),
        open.previous(),
        open.cause(),
        open.causeIndex(),
        open.shape(),
        open.fields());
  }
}
