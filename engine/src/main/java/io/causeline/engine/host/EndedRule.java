package io.causeline.engine.host;

/**
 * A rule that was changed, removed or switched off. Times are microseconds of cluster time.
 *
 * @param reachMicros how long after its trigger a violation could be settled
 */
public record EndedRule(String name, int serial, long installedAt, long reachMicros, long endedAt) {
  public EndedRule(InstalledRule installed, long endedAt) {
    this(
        installed.rule().name(),
        installed.serial(),
        installed.installedAt(),
        installed.rule().reachMicros(),
        endedAt);
  }
}
