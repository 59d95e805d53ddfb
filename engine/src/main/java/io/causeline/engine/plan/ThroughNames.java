package io.causeline.engine.plan;

import io.causeline.rules.ActorPattern;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What cells must tell of their senders, for witnesses to prove the rules' {@code through}. A
 * sender's <em>name</em> is the code of its kind, or its address if rules name that kind only with
 * an id. An entity's identity already tells its address.
 */
public final class ThroughNames {
  /** These are enough for a rule with no {@code through}, or with one entity. */
  public static final int USUAL_SENDERS = 2;

  /** How many senders a cell should list at most. */
  public final int senders;

  private final Set<String> kinds = new HashSet<>();
  private final Set<String> kindsWithId = new HashSet<>();

  ThroughNames(List<Check> checks) {
    int most = USUAL_SENDERS;
    for (Check check : checks) {
      List<ActorPattern> actors = check.clause.through();
      for (ActorPattern actor : actors) {
        if (actor.kind() != null) {
          (actor.id() == null ? kinds : kindsWithId).add(actor.kind());
        }
      }
      // A path often goes to each actor and back. Causes may be many steps long, and kinds large.
      boolean isLonger = check.relation.causal() || actors.stream().anyMatch(it -> it.id() == null);
      most = Math.max(most, 2 * actors.size() + (isLonger ? 2 : 0));
    }
    senders = most;
  }

  /** The code of a kind that is named with no id and that the actor surely has, or 0. */
  public long kindOf(Role role) {
    return codeAmong(kinds, role);
  }

  /** The code of the kind that makes the actor's address its name, or 0. */
  public long kindOfAddress(Role role) {
    return role.idComparable() && role.nature() != Role.Nature.ENTITY
        ? codeAmong(kindsWithId, role)
        : 0;
  }

  private static long codeAmong(Set<String> named, Role role) {
    return role.provisional() || role.nature() == Role.Nature.THREAD
        ? 0
        : role.kinds().stream().filter(named::contains).mapToLong(Keys::code).findFirst().orElse(0);
  }
}
