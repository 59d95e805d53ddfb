package io.causeline.engine.match;

import io.causeline.engine.log.Lookahead;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Cells;
import io.causeline.engine.state.KeyedCells;
import io.causeline.rules.Relation;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Guesses what visits to the next few keys will read, and has it fetched together. It changes no
 * verdict.
 */
final class Foresight implements KeyedCells.Preview {
  private static final int CAUSES_OF_A_PROOF = 3;
  private static final int CAUSES_OF_A_CAUSAL_PROOF = 5;
  private static final int CAUSES_OF_A_CHAIN = 12;

  private final Plan plan;
  private final Lookahead lookahead;
  private final IntArrayList excerptsToRead = new IntArrayList();

  /** Events this old will get their excerpts. */
  long agedThrough;

  Foresight(Plan plan, StepLog log) {
    this.plan = plan;
    lookahead = new Lookahead(log, Excerpts.FOOTHOLDS);
  }

  /** What judging a check usually reads around an event in one of its slots. */
  static int wantsOf(Check check, Slot slot) {
    int values =
        check.needsValues ? Lookahead.VALUES | (slot.namesActorId ? Lookahead.ACTOR_ID : 0) : 0;
    Relation relation = check.clause.relation();
    boolean isLater = slot.part == (relation.backward() ? Slot.Part.TRIGGER : Slot.Part.TARGET);
    if (relation.causal()) {
      return values | Lookahead.causes(isLater ? CAUSES_OF_A_CAUSAL_PROOF : 0);
    } else if (!isLater) {
      return values | Lookahead.FIRST_RECEIVE;
    } else if (check.hasSteps()) {
      return values | Lookahead.earlier(check.clause.withinSteps());
    }
    boolean ownOrderProves = !relation.backward() && !check.namedActors.isEmpty();
    return values | Lookahead.causes(ownOrderProves ? 0 : CAUSES_OF_A_PROOF);
  }

  @Override
  public void see(Cells cells, Arena arena) {
    // Sets of checks, in which the odd clash does no harm.
    long withTrigger = 0;
    long withNews = 0;
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot slot = plan.slot(cells.slot(cell));
      long check = slot.check == null ? 0 : 1L << slot.check.index;
      withTrigger |= slot.part == Slot.Part.TRIGGER ? check : 0;
      withNews |= cells.is(cell, Cells.FRESH) ? check : 0;
    }
    for (int cell = 0; cell < cells.size(); cell++) {
      Slot slot = plan.slot(cells.slot(cell));
      boolean judged = slot.check != null && (withTrigger & withNews & 1L << slot.check.index) != 0;
      if (cells.excerpt(cell) != Arena.NONE) {
        arena.want(cells.excerpt(cell), 1);
        if (judged) {
          excerptsToRead.add(cells.excerpt(cell));
        }
      } else if (slot.needsOrder() && cells.clock(cell) <= agedThrough) {
        lookahead.add(cells.record(cell), wantsToAge(slot));
      } else if (judged) {
        lookahead.add(cells.record(cell), slot.wants);
      }
    }
  }

  private static int wantsToAge(Slot slot) {
    int chain = Lookahead.NAMED_CAUSES | Lookahead.causes(CAUSES_OF_A_CHAIN);
    return Lookahead.EFFECTS
        | Lookahead.VALUES
        | Lookahead.ACTOR_ID
        | (slot.part == Slot.Part.TRIGGER ? chain : 0);
  }

  @Override
  public void fetch(Arena arena) {
    arena.fetchWanted();
    for (int at = 0; at < excerptsToRead.size(); at++) {
      arena.wantBytes(excerptsToRead.getInt(at));
    }
    excerptsToRead.clear();
    arena.fetchWanted();
    lookahead.fetch();
  }
}
