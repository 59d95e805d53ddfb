package io.causeline.engine.log;

import io.causeline.wire.Stamp;

/**
 * Brings into the cache the records that judging a batch of keys is likely to read. A search waits
 * for each cold record in turn. Here all records that are equally many links from their events are
 * read at once, at a tenth of the cost each. It decides nothing, so a wrong guess costs only time.
 */
public final class Lookahead {
  // What is wanted beside a record itself. These can be combined with "or".
  public static final int VALUES = 1;
  public static final int ACTOR_ID = 2;
  public static final int FIRST_RECEIVE = 4;

  /** Its first effects, as {@code Effects} finds them. */
  public static final int EFFECTS = 8;

  /** The values and ids of its causes too. */
  public static final int NAMED_CAUSES = 16;

  private static final int SIBLING = 32;
  private static final int IF_SAME_STEP = 64;
  private static final int CAUSES_SHIFT = 8;
  private static final int EARLIER_SHIFT = 12;
  private static final int EVENT_SHIFT = 16;
  private static final int DEPTH_MAX = 15;
  private static final int RECORDS_MAX = 1024;

  /** Keeps the compiler from dropping the reads. */
  long warmth;

  private final StepLog log;
  private final Records records;
  private final int effectsEach;
  private final int[] effectsLeft = new int[RECORDS_MAX];
  private final int[] details = new int[RECORDS_MAX];
  private Level level = new Level();
  private Level next = new Level();

  private static final class Level {
    final long[] ids = new long[RECORDS_MAX];
    final int[] places = new int[RECORDS_MAX];
    final int[] wants = new int[RECORDS_MAX];
    int size;
  }

  public Lookahead(StepLog log, int effectsEach) {
    this.log = log;
    this.effectsEach = effectsEach;
    records = log.records;
  }

  /** Wants a record's nearest causes. */
  public static int causes(int depth) {
    return Math.min(depth, DEPTH_MAX) << CAUSES_SHIFT;
  }

  /** Wants the records before it in its actor's own order. */
  public static int earlier(int depth) {
    return Math.min(depth, DEPTH_MAX) << EARLIER_SHIFT;
  }

  /** Notes an event for {@link #fetch}. */
  public void add(long id, int wants) {
    int last = next.size - 1;
    if (last >= 0 && next.ids[last] == id) {
      next.wants[last] |= wants;
    } else if (next.size < RECORDS_MAX) {
      effectsLeft[next.size] = effectsEach;
      offer(id, next.size << EVENT_SHIFT | wants);
    }
  }

  public void fetch() {
    while (next.size > 0) {
      Level emptied = level;
      level = next;
      next = emptied;
      next.size = 0;
      warmth += records.touch(level.places, level.size);
      int detailCount = 0;
      for (int at = 0; at < level.size; at++) {
        details[detailCount] = level.places[at];
        detailCount += level.wants[at] & VALUES;
        follow(level.ids[at], level.places[at], level.wants[at]);
      }
      warmth += records.touchDetails(details, detailCount);
    }
  }

  private void follow(long id, int place, int wants) {
    if ((wants & ACTOR_ID) != 0) {
      offer(records.idHolder(place, id), VALUES);
    }
    int causes = wants >> CAUSES_SHIFT & DEPTH_MAX;
    if (causes > 0) {
      int named = (wants & NAMED_CAUSES) == 0 ? 0 : NAMED_CAUSES | VALUES | ACTOR_ID;
      offer(records.cause(place), causes(causes - 1) | named);
    }
    int earlier = wants >> EARLIER_SHIFT & DEPTH_MAX;
    if (earlier > 0) {
      offer(records.previous(place, id), earlier(earlier - 1));
    }
    if ((wants & EFFECTS) != 0) {
      followEffects(id, place, wants);
    } else if ((wants & FIRST_RECEIVE) != 0) {
      offer(records.firstChild(place), 0);
    }
  }

  private void followEffects(long id, int place, int wants) {
    int event = wants >>> EVENT_SHIFT;
    if (((wants & IF_SAME_STEP) == 0 || records.continuesStep(place)) && effectsLeft[event]-- > 0) {
      int effect = event << EVENT_SHIFT | EFFECTS;
      offer(records.firstChild(place), effect | SIBLING);
      offer(records.next(place, id), effect | IF_SAME_STEP);
      offer((wants & SIBLING) == 0 ? Stamp.NONE : records.nextSibling(place), effect | SIBLING);
    }
  }

  private void offer(long id, int wants) {
    int place = Stamp.isRecord(id) && next.size < RECORDS_MAX ? log.place(id) : Records.NOWHERE;
    if (place != Records.NOWHERE) {
      next.ids[next.size] = id;
      next.wants[next.size] = wants;
      next.places[next.size++] = place;
    }
  }
}
