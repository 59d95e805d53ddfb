package io.causeline.ledger.store;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.causeline.ledger.Deletions;
import io.causeline.ledger.Versions;
import io.causeline.ledger.Versions.State;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.DeployCounts;
import io.causeline.ledger.layout.DeployCounts.Count;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.report.NodeState;
import io.causeline.report.ServiceVersion;
import io.causeline.report.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Versions} of groups, for one query. It reads each thing once. */
final class VersionsReader {
  /** Of the versions with reports, and again of those without. */
  private static final int LISTED_MOST = 16;

  private final Database.Reading reading;

  /** By rule, and then by group. */
  private final Map<String, Map<String, List<Count>>> counts = new HashMap<>();

  private final Map<List<Object>, Set<ServiceVersion>> brokenByClause = new HashMap<>();

  /** Until when each version is known to have run. */
  private @Nullable Map<ServiceVersion, Long> ranUntil;

  private @Nullable Deletions deletions;

  VersionsReader(Database.Reading reading) {
    this.reading = reading;
  }

  /** A group of suspects counts no report, and so has none. */
  @Nullable Versions of(String id, StoredGroup group) {
    List<Count> seen = new ArrayList<>(byGroup(group.rule()).getOrDefault(id, List.of()));
    if (seen.isEmpty() || group.count() == 0) {
      return null;
    }
    seen.sort(Comparator.comparingLong(Count::first));
    List<Versions.On> all = new ArrayList<>();
    for (int at = 0; at < seen.size(); at++) {
      // The first is the one that brought it.
      if (at == 0 || at > seen.size() - LISTED_MOST) {
        all.add(seenOn(seen.get(at)));
      }
    }
    unseen(group, seen).entrySet().stream()
        .limit(LISTED_MOST)
        .forEach(it -> all.add(unseenOn(it.getKey(), it.getValue())));
    return new Versions(VersionsText.of(all, group.count()), all);
  }

  private Map<ServiceVersion, State> unseen(StoredGroup group, List<Count> seen) {
    Map<ServiceVersion, State> states = new LinkedHashMap<>();
    // A report whose trigger has no version, or one that was deleted, may be of any.
    boolean knowsAll = seen.stream().mapToLong(Count::triggers).sum() == group.count();
    String clause = Objects.requireNonNullElse(group.fingerprint(), "");
    for (DeployCounts.Latest held : DeployCounts.held(group.rule(), clause, reading)) {
      if (knowsAll && held.at() > deletions().through(group.rule())) {
        states.put(held.deploy(), State.ABSENT);
      }
    }
    broken(group).forEach(deploy -> states.put(deploy, State.OTHER_GROUPS));
    Set<String> services = seen.stream().map(it -> it.deploy().service()).collect(toSet());
    ranUntil()
        .forEach(
            (deploy, until) -> {
              if (services.contains(deploy.service()) && until >= seen.get(0).first()) {
                states.putIfAbsent(deploy, State.UNKNOWN);
              }
            });
    seen.forEach(count -> states.remove(count.deploy()));
    return states;
  }

  /** The versions that have a trigger of some report of this group's clause. */
  private Set<ServiceVersion> broken(StoredGroup group) {
    return brokenByClause.computeIfAbsent(
        List.of(group.rule(), Objects.requireNonNullElse(group.fingerprint(), group.clause())),
        unused ->
            byGroup(group.rule()).entrySet().stream()
                .filter(other -> isSameClause(group, other.getKey()))
                .flatMap(other -> other.getValue().stream())
                .filter(count -> count.triggers() > 0)
                .map(Count::deploy)
                .collect(toSet()));
  }

  private boolean isSameClause(StoredGroup group, String other) {
    return ChainShape.isSameClause(
        group, requireNonNull(reading.get(Layout.GROUPS + other, StoredGroup.class)));
  }

  private Map<String, List<Count>> byGroup(String rule) {
    return counts.computeIfAbsent(
        rule, it -> DeployCounts.ofRule(it, reading).stream().collect(groupingBy(Count::group)));
  }

  private Map<ServiceVersion, Long> ranUntil() {
    if (ranUntil == null) {
      ranUntil = new LinkedHashMap<>();
      for (NodeState node : Roster.read(reading)) {
        ServiceVersion deploy = ServiceVersion.of(node.service(), node.version());
        if (deploy != null) {
          boolean live = node.status() == NodeState.Status.LIVE;
          ranUntil.merge(deploy, live ? Long.MAX_VALUE : node.since(), Math::max);
        }
      }
    }
    return ranUntil;
  }

  private Deletions deletions() {
    if (deletions == null) {
      deletions = requireNonNull(reading.get(Layout.HEAD, Head.class)).knownDeletions();
    }
    return deletions;
  }

  private static Versions.On seenOn(Count count) {
    return new Versions.On(
        count.deploy().service(),
        count.deploy().version(),
        State.SEEN,
        count.reports(),
        count.triggers(),
        count.forks(),
        Times.instant(count.first()),
        Times.instant(count.last()));
  }

  private static Versions.On unseenOn(ServiceVersion deploy, State state) {
    return new Versions.On(deploy.service(), deploy.version(), state, 0, 0, 0, null, null);
  }
}
