package io.causeline.engine.log;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Makes each receive findable from its send. A receive often arrives first, since nodes ship
 * separately, and then waits with the sender's log. One thread links for each sending node.
 */
public final class ChildLinker {
  private static final int LINKED_AT_ONCE = 128;
  private static final int LATE_CHILDREN_KEPT = 2048;

  /** Keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  private final StepLog log;
  private final Records records;
  private final int[] parents = new int[LINKED_AT_ONCE];
  private final long[] children = new long[LINKED_AT_ONCE];
  private int count;

  public ChildLinker(StepLog log) {
    this.log = log;
    records = log.records;
  }

  /** Takes pairs of a send's record and its receive. */
  public void link(LongArrayList pairs) {
    long[] ids = pairs.elements();
    for (int at = 0; at < pairs.size(); at += 2) {
      NodeLog sender = log.find(Stamp.node(ids[at]));
      if (sender != null && !offer(sender, ids[at], ids[at + 1])) {
        sender.earlyChildren.add(ids[at]);
        sender.earlyChildren.add(ids[at + 1]);
      }
    }
    flush();
  }

  /** Links the receives that were waiting for this node's records, and forgets expired ones. */
  public void retry(NodeLog sender) {
    long[] ids = sender.earlyChildren.elements();
    int kept = 0;
    for (int at = 0; at < sender.earlyChildren.size(); at += 2) {
      if (!offer(sender, ids[at], ids[at + 1]) && !log.isExpired(ids[at + 1])) {
        ids[kept++] = ids[at];
        ids[kept++] = ids[at + 1];
      }
    }
    sender.earlyChildren.size(kept);
    flush();
  }

  /** Returns false if the send has not been read yet. */
  private boolean offer(NodeLog sender, long parent, long child) {
    if (Stamp.seq(parent) >= sender.endSeq) {
      return false;
    }
    parents[count] = sender.place(parent);
    children[count] = child;
    if (parents[count] == Records.NOWHERE) {
      noteLate(sender.lateChildren, parent, child);
    } else if (++count == LINKED_AT_ONCE) {
      flush();
    }
    return true;
  }

  private static void noteLate(LongArrayList pairs, long parent, long child) {
    if (pairs.size() == 2 * LATE_CHILDREN_KEPT) {
      pairs.removeElements(0, LATE_CHILDREN_KEPT);
    }
    pairs.add(parent);
    pairs.add(child);
  }

  private void flush() {
    warmth += records.touch(parents, count);
    for (int at = 0; at < count; at++) {
      long sibling = records.firstChild(parents[at]);
      if (sibling != Stamp.NONE) {
        int child = log.place(children[at]);
        if (child == Records.NOWHERE) {
          continue;
        }
        records.setNextSibling(child, sibling);
      }
      records.setFirstChild(parents[at], children[at]);
    }
    count = 0;
  }
}
