package io.causeline.engine.judge;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.state.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one trigger, with one set of values, amounts to for one clause so far. */
final class Ruling {
  enum Verdict {
    HELD,
    VIOLATED,
    /** Nothing can have been settled yet. */
    OPEN,
    /** A violation may have been settled unseen. */
    IN_DOUBT
  }

  Verdict verdict = Verdict.OPEN;

  /** The first reason that was found for doubt. */
  @Nullable Doubt doubt;

  /** Whether the window has ended. */
  boolean closed;

  long settledAt;

  /** When time alone will end the window. */
  long closesAt;

  /** The cells of the events that surely count, and the values with which each does. */
  final IntArrayList counted = new IntArrayList();

  final List<@Nullable Object[]> countedWith = new ArrayList<>();

  /**
   * The cells of the events that match and are related to the trigger, whether they count or not.
   */
  final IntSet related = new IntOpenHashSet(0);

  /** Those of them that may count, such as one within the clocks' error of the window's start. */
  final IntArrayList mayCount = new IntArrayList(0);

  /** The cells of the events that do not count, although their order is unknown. */
  final IntSet mayBeRelated = new IntOpenHashSet(0);

  /** The undecided events that will count if they are confirmed, and their values. */
  final IntArrayList undecided = new IntArrayList(0);

  final List<@Nullable Object[]> undecidedWith = new ArrayList<>(0);

  /** The forbidden events that fit the pattern and may count, nearest first, and their values. */
  final IntArrayList possible = new IntArrayList(0);

  final List<@Nullable Object[]> possibleWith = new ArrayList<>(0);

  /** Whether some of those have been counted, for a suspect. Their order may be unknown. */
  boolean isPresumed;

  /** The events that are surely not concurrent with the trigger. */
  final IntArrayList notConcurrent = new IntArrayList(0);

  /** Null if the clause counts no steps, or it is too early to. */
  StepWindow.@Nullable Count steps;

  /** While there is no count: when one may be needed, unless a step wakes the key sooner. */
  long countsAt;

  /** Whether every event in the window so far surely does not count. */
  boolean unmatched;

  /** Whether enough events count, unless something unseen came between or ended the window. */
  boolean looksMatched;

  void reset() {
    verdict = Verdict.OPEN;
    doubt = null;
    closed = false;
    settledAt = 0;
    closesAt = Rows.NEVER;
    counted.clear();
    related.clear();
    mayBeRelated.clear();
    mayCount.clear();
    countedWith.clear();
    undecided.clear();
    undecidedWith.clear();
    possible.clear();
    possibleWith.clear();
    isPresumed = false;
    notConcurrent.clear();
    steps = null;
    unmatched = false;
    looksMatched = false;
  }

  void doubt(@Nullable Doubt more) {
    doubt = Doubt.first(doubt, more);
  }
}
