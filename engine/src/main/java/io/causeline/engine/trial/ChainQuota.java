package io.causeline.engine.trial;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Gives a chain to each rule's first few violations or suspects. Any thread may ask. */
final class ChainQuota implements BiPredicate<String, String> {
  private final int most;
  private final Map<String, Set<String>> idsByRule = new HashMap<>();

  ChainQuota(int most) {
    this.most = most;
  }

  /** A chain is made in several attempts, each of which asks again. */
  @Override
  public synchronized boolean test(String rule, String id) {
    Set<String> ids = idsByRule.computeIfAbsent(rule, unused -> new HashSet<>());
    return ids.contains(id) || (ids.size() < most && ids.add(id));
  }
}
