package io.causeline.ledger;

import java.util.List;
import java.util.Set;

/**
 * What recoveries have given up, as far as the cluster knows.
 *
 * @param changes how many {@link GivenUpChange}s wait for a person
 * @param first a few of them, in brief
 * @param holders the monitors that have more of it, and have yet to hand that in
 */
public record GivenUp(int changes, List<String> first, Set<String> holders) {
  public static final GivenUp NOTHING = new GivenUp(0, List.of(), Set.of());
}
