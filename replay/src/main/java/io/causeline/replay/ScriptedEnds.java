package io.causeline.replay;

import io.causeline.replay.ScriptedRun.Cause;
import io.causeline.replay.ScriptedRun.Lane;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Records the ends of a scripted run's actors, and that others find them gone. */
final class ScriptedEnds {
  /** So few that different names share them. */
  private static final int BUCKETS = 3;

  private final ScriptedRun run;
  private final boolean byName;
  private final Long2LongMap endedAt = new Long2LongOpenHashMap();

  /** With {@code byName}, it does as agents that remember no end. */
  ScriptedEnds(ScriptedRun run, boolean byName) {
    this.run = run;
    this.byName = byName;
  }

  /** All actors of a node have one parent, and each is named after its stop's record. */
  Cause stop(Lane actor) {
    run.stop(actor);
    Cause end = actor.end();
    if (byName) {
      long path = end.record();
      int node = Stamp.node(path);
      long parent = node;
      endedAt.put(path, run.now());
      Object[] fields = {bucket(path), bucket(parent), path, parent, "a" + path, 0L};
      run.mark(RecordKind.STRAND, run.thread(node), end, Mark.NAME_FREED, fields);
    }
    return end;
  }

  /** By name, every other actor is found through a wildcard. */
  void findGone(Lane finder, Cause end, boolean asRelay) {
    if (!byName) {
      run.mark(RecordKind.WAIT, finder, end, asRelay ? Mark.RELAY_FOUND_GONE : Mark.FOUND_GONE);
      return;
    }
    long path = end.record();
    long parent = Stamp.node(path);
    Object[] fields =
        path % 2 == 0
            ? new Object[] {bucket(path), 0L, path, 0L, "", 0L, endedAt.get(path)}
            : new Object[] {0L, bucket(parent), 0L, parent, "?" + path, 0L, run.now()};
    Mark mark = asRelay ? Mark.RELAY_FOUND_FREE : Mark.FOUND_FREE;
    run.mark(RecordKind.WAIT, finder, Cause.NONE, mark, fields);
  }

  private static long bucket(long code) {
    return 1 + code % BUCKETS;
  }
}
