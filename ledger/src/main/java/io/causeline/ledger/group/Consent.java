package io.causeline.ledger.group;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The operator's word that acknowledged data may be given up. It is about the disks that were there
 * when it was given, so it lapses once one of their monitors has restarted or has had a leader.
 *
 * @param lost the monitors not to wait for
 * @param outages the {@link ReplicaStatus#outage} of each monitor that it is about
 */
public record Consent(List<String> lost, Set<Long> outages) {

  public static Consent to(List<String> lost, List<ReplicaStatus> answers) {
    ReplicaStatus best = ReplicaStatus.best(answers);
    Set<String> names = Membership.names(best.voters());
    names.add(best.self().name());
    return new Consent(
        List.copyOf(lost),
        answers.stream()
            .filter(one -> names.contains(one.self().name()))
            .map(ReplicaStatus::outage)
            .collect(Collectors.toSet()));
  }

  public boolean holdsAmong(List<ReplicaStatus> answers) {
    return answers.stream().map(ReplicaStatus::outage).toList().containsAll(outages);
  }
}
