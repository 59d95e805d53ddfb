package io.causeline.engine.owner;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Keys;
import io.causeline.wire.KindNames;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps {@link Slot#unknownNames} up. The ledger knows the names that any JVM has ever had, but
 * learns of a new one only after the first events. So a node also says them with its records.
 */
final class UnknownNames {
  private final Plan plan;
  private final LongSet said = new LongOpenHashSet();
  private Map<String, Set<String>> unknownToLedger = Map.of();

  UnknownNames(Plan plan) {
    this.plan = plan;
  }

  /** Call it after the rules are installed. */
  void follow(Map<String, Set<String>> latest, boolean rulesChanged) {
    if (rulesChanged || !latest.equals(unknownToLedger)) {
      unknownToLedger = latest;
      mark();
    }
  }

  void add(Outline outline) {
    boolean isNews = false;
    for (Announcement announcement : outline.announcements()) {
      isNews |=
          announcement.kind() == Announcement.Kind.FOUND_NAME && said.add(announcement.number());
    }
    if (isNews) {
      mark();
    }
  }

  private void mark() {
    for (Slot slot : plan.slots()) {
      Stream<String> passed =
          slot.part == Slot.Part.TARGET && slot.check != null
              ? slot.check.clause.passedKinds()
              : Stream.empty();
      slot.unknownNames =
          Stream.concat(slot.selector.names(), passed)
              .flatMap(
                  written ->
                      KindNames.lacking(
                          written, unknownToLedger, name -> said.contains(Keys.code(name))))
              .distinct()
              .toList();
    }
  }
}
