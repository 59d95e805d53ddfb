package io.causeline.monitor.intake;

import io.causeline.monitor.check.NeededNames;
import io.causeline.monitor.check.Rulebook;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.report.NodeState;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Passes to the ledger what agents have seen. Most of it is what other nodes have told already. */
final class CatalogWriter {
  private static final int SIGHTING_BYTES_MAX = 64 << 10;
  private static final int SIGHTINGS_A_WRITE = 32;
  private static final List<String> FRAMEWORKS = List.of("org.apache.pekko.", "akka.");

  private final Surroundings around;
  private final Executor thread;
  private final NeededNames names = new NeededNames();
  private final Set<Sighting> heard = new HashSet<>();
  private final List<Sighting> unwritten = new ArrayList<>();

  CatalogWriter(Surroundings around, Executor thread) {
    this.around = around;
    this.thread = thread;
  }

  /** Throws {@link WireException} if the bytes are no sighting. */
  void add(byte[] encoded, int node) {
    if (encoded.length <= SIGHTING_BYTES_MAX) {
      Sighting sighting = Sighting.decode(encoded).alsoIn(List.of(serviceOf(node)));
      if (heard.size() >= Sighting.COUNT_MAX) {
        // It only spares the ledger repeats.
        heard.clear();
      }
      if (concernsTheApplication(sighting) && heard.add(sighting)) {
        unwritten.add(sighting);
      }
    }
  }

  void addFound(Notice.FoundNames found, Rulebook.Edition rules) {
    for (String name : names.allUnknown(rules, around.ledger().view())) {
      Sighting sighting = Sighting.ofFoundName(name);
      if (found.codes().contains(Keys.code(name)) && heard.add(sighting)) {
        unwritten.add(sighting);
      }
    }
  }

  void flush() {
    while (!unwritten.isEmpty()) {
      List<Sighting> first = unwritten.subList(0, Math.min(SIGHTINGS_A_WRITE, unwritten.size()));
      List<Sighting> some = List.copyOf(first);
      first.clear();
      var unused =
          around
              .ledger()
              .addToCatalog(some)
              .whenCompleteAsync(
                  (done, failure) -> {
                    if (failure != null) {
                      unwritten.addAll(some);
                    }
                  },
                  thread);
    }
  }

  /** A failed reply is the application's own word, whoever receives it. */
  private String serviceOf(int node) {
    return around.ledger().view().roster().stream()
        .filter(it -> it.id() == node)
        .findAny()
        .map(NodeState::service)
        .orElse("");
  }

  private static boolean concernsTheApplication(Sighting sighting) {
    return sighting.tellsOfNoEvent()
        || isApplications(sighting.kindClass())
        || isApplications(sighting.type())
        || TypeNames.isFailedReply(sighting.type());
  }

  private static boolean isApplications(String className) {
    return !className.isEmpty() && FRAMEWORKS.stream().noneMatch(className::startsWith);
  }
}
