package io.causeline.monitor.intake;

import io.causeline.ledger.StoredRules;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the gap for agents of another protocol. Such an agent never becomes a node, so nothing else
 * would show that its JVM runs unchecked. The gap grows for as long as any of them keeps calling.
 */
final class RefusedAgents {
  private static final long STATED_EVERY_MICROS = 2_000_000;

  /** A JVM may run for so long before its agent's first call here, or after a stated one. */
  private static final long MARGIN_MICROS = 5_000_000;

  private long firstAt;
  private long statedAt;

  /** Takes one refusal, and returns the gap if it is due to be stated. */
  @Nullable Gap note(String reason, StoredRules installed, long now) {
    List<String> rules =
        installed.rules().stream()
            .filter(StoredRules.Installed::on)
            .map(StoredRules.Installed::name)
            .toList();
    if (rules.isEmpty() || now - statedAt < STATED_EVERY_MICROS) {
      return null;
    }
    firstAt = now - statedAt > 2 * MARGIN_MICROS ? now : firstAt;
    statedAt = now;
    return new Gap(
            "refused-agent-" + firstAt,
            rules,
            Times.instant(firstAt - MARGIN_MICROS),
            Times.instant(now + MARGIN_MICROS),
            "a JVM is not monitored: " + reason,
            null,
            null,
            null,
            List.of())
        .causedBy(Cause.CANNOT_RECORD);
  }
}
