package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Recoveries;
import io.causeline.rules.Relation;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * {@link Blindspot#JOURNAL_WRITER}. An order with such a JVM's event would have to pass through the
 * journal, which no cause does.
 */
final class JournalWriter implements Hider {
  @Override
  public @Nullable Doubt before(Key key, Sought sought, Proofs proofs) {
    long event = key.row.id(sought.later());
    long clock = key.row.clock(sought.later());
    return doubtIf(
        key,
        sought,
        mayBeReached(key, sought, /* inwards= */ true, clock)
            && !proofs.shows(
                sought,
                Trial.NoteKind.ALL_WRITERS_KNOWN,
                /* backward= */ true,
                () -> Recoveries.areAllExplained(key.graph(), event, sought.from(), clock)));
  }

  @Override
  public @Nullable Doubt after(Key key, Sought sought, Proofs proofs) {
    long event = key.row.id(sought.earlier());
    return doubtIf(
        key,
        sought,
        mayBeReached(key, sought, /* inwards= */ false, sought.to())
            && (key.isPersists(sought.earlier())
                || !proofs.shows(
                    sought,
                    Trial.NoteKind.ALL_WRITERS_KNOWN,
                    /* backward= */ false,
                    () ->
                        Recoveries.leadsToNoWrite(
                            key.graph(), event, sought.from(), sought.to()))));
  }

  @Override
  public @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs) {
    return doubtIf(
        key,
        sought,
        sought.relation() == Relation.FOLLOWED_BY
            && (key.coverage.mayShareJournalFrom(key.node(sought.earlier()), sought.from())
                || isBeyondCrossing(key, sought, /* inwards= */ false, sought.to())));
  }

  @Override
  public @Nullable Doubt anywhere(Key key, Sought sought) {
    return doubtIf(key, sought, key.coverage.hasUnmonitoredWriteSince(sought.from()));
  }

  @Override
  public @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves) {
    Doubt enters = before(key, sought, proofs);
    return enters != null && leaves.getAsBoolean() ? enters : null;
  }

  private static boolean mayBeReached(Key key, Sought sought, boolean inwards, long to) {
    int node = key.node(inwards ? sought.later() : sought.earlier());
    return !sought.relation().causal()
        && (key.coverage.mayShareJournalSince(node, sought.from())
            || isBeyondCrossing(key, sought, inwards, to));
  }

  /** A call or a topic can lead to a service that has the journal. */
  private static boolean isBeyondCrossing(Key key, Sought sought, boolean inwards, long to) {
    long skew = sought.trial().skew;
    return key.coverage.hasUnmonitoredWriteSince(sought.from())
        && key.coverage.mayHaveCrossed(inwards, false, sought.from() - skew, to + skew);
  }

  private static @Nullable Doubt doubtIf(Key key, Sought sought, boolean may) {
    return may ? key.coverage.doubtOfJournal(sought.from()) : null;
  }
}
