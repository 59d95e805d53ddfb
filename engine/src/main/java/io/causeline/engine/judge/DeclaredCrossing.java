package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.UnmonitoredEnds;
import io.causeline.rules.Unmonitored;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** {@link Blindspot#DECLARED_CROSSING}. */
final class DeclaredCrossing implements Hider {
  private static final Unmonitored EVERY_CROSSING = new Unmonitored(List.of("*"), true, true);

  @Override
  public @Nullable Doubt before(Key key, Sought sought, Proofs proofs) {
    Unmonitored declared = declared(key, sought);
    // An actor goes on from a JVM that is no peer only by what it recovers.
    Unmonitored ways =
        sought.isOfSteps() ? new Unmonitored(List.of(), false, declared.journal()) : declared;
    long event = key.row.id(sought.later());
    long to = Math.max(sought.to(), key.row.clock(sought.later()));
    return doubtIf(
        mayHaveCrossed(key, sought, ways, /* inwards= */ true, to)
            && !proofs.shows(
                sought,
                kindOfNote(key, sought),
                /* backward= */ true,
                () ->
                    UnmonitoredEnds.noneBefore(
                        key.graph(), ways, event, sought.relation(true), sought.from(), to)));
  }

  @Override
  public @Nullable Doubt after(Key key, Sought sought, Proofs proofs) {
    Unmonitored ways = declared(key, sought);
    long event = key.row.id(sought.earlier());
    return doubtIf(
        (ways.journal() && key.isPersists(sought.earlier()))
            || (mayHaveCrossed(key, sought, ways, /* inwards= */ false, sought.to())
                && !proofs.shows(
                    sought,
                    kindOfNote(key, sought),
                    /* backward= */ false,
                    () ->
                        UnmonitoredEnds.noneAfter(
                            key.graph(),
                            ways,
                            event,
                            sought.relation(false),
                            sought.from(),
                            sought.to()))));
  }

  @Override
  public @Nullable Doubt afterSoFar(Key key, Sought sought, Proofs proofs) {
    return anywhere(key, sought);
  }

  @Override
  public @Nullable Doubt anywhere(Key key, Sought sought) {
    return doubtIf(!declared(key, sought).isEmpty());
  }

  @Override
  public @Nullable Doubt between(Key key, Sought sought, Proofs proofs, BooleanSupplier leaves) {
    Doubt enters = before(key, sought, proofs);
    return enters != null && leaves.getAsBoolean() ? enters : null;
  }

  /**
   * A JVM that brings a name late does not show that none had it before. One with no agent may
   * have, beyond any crossing.
   */
  private static Unmonitored declared(Key key, Sought sought) {
    return lackedName(key, sought) ? EVERY_CROSSING : sought.check().rule.unmonitored();
  }

  private static Trial.NoteKind kindOfNote(Key key, Sought sought) {
    return lackedName(key, sought) ? Trial.NoteKind.NO_CROSSING : Trial.NoteKind.NO_UNMONITORED_END;
  }

  private static boolean lackedName(Key key, Sought sought) {
    return NameWait.wasKept(key.row, sought.check(), sought.trial().use);
  }

  private static boolean mayHaveCrossed(
      Key key, Sought sought, Unmonitored ways, boolean inwards, long to) {
    long skew = sought.trial().skew;
    return !ways.isEmpty()
        && key.coverage.mayHaveCrossed(inwards, ways.journal(), sought.from() - skew, to + skew);
  }

  private static @Nullable Doubt doubtIf(boolean may) {
    return may ? Doubt.UNMONITORED_END : null;
  }
}
