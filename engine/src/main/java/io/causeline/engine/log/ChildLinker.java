package io.causeline.engine.log;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Makes each receive findable from its send. A receive often arrives first, since nodes ship
 * separately, and then waits with the sender's log. One thread links for each sending node.
 */
public final class ChildLinker {
  private static final int WARMED_AT_ONCE = 64;

  /** Keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  private final StepLog log;

  public ChildLinker(StepLog log) {
    this.log = log;
  }

  /** Takes pairs of a send's record and its receive. */
  public void link(LongArrayList pairs) {
    long[] ids = pairs.elements();
    for (int at = 0; at < pairs.size(); at += 2) {
      warm(ids, at, pairs.size());
      NodeLog sender = log.find(Stamp.node(ids[at]));
      if (sender != null && !link(sender, ids[at], ids[at + 1])) {
        sender.earlyChildren.add(ids[at]);
        sender.earlyChildren.add(ids[at + 1]);
      }
    }
  }

  /** Links the receives that were waiting for this node's records, and forgets expired ones. */
  public void retry(NodeLog sender) {
    long[] ids = sender.earlyChildren.elements();
    int kept = 0;
    for (int at = 0; at < sender.earlyChildren.size(); at += 2) {
      warm(ids, at, sender.earlyChildren.size());
      if (!link(sender, ids[at], ids[at + 1]) && !log.isExpired(ids[at + 1])) {
        ids[kept++] = ids[at];
        ids[kept++] = ids[at + 1];
      }
    }
    sender.earlyChildren.size(kept);
  }

  /** Reads the next few sends in a loop with no branch on them, so that their misses overlap. */
  private void warm(long[] ids, int from, int end) {
    if (from % WARMED_AT_ONCE != 0) {
      return;
    }
    long sum = 0;
    for (int at = from; at < Math.min(end, from + WARMED_AT_ONCE); at += 2) {
      NodeLog sender = log.find(Stamp.node(ids[at]));
      Page page = sender == null ? null : sender.page(ids[at]);
      sum += page == null ? 0 : page.words[page.base(ids[at]) + Page.FIRST_CHILD];
    }
    warmth = sum;
  }

  private boolean link(NodeLog sender, long parent, long child) {
    if (Stamp.seq(parent) >= sender.endSeq) {
      return false;
    }
    Page parentPage = sender.page(parent);
    if (parentPage != null) {
      int first = parentPage.base(parent) + Page.FIRST_CHILD;
      long sibling = parentPage.words[first];
      Page childPage = sibling == Stamp.NONE ? null : log.pageWith(child);
      if (childPage != null) {
        childPage.words[childPage.base(child) + Page.NEXT_SIBLING] = sibling;
      }
      if (childPage != null || sibling == Stamp.NONE) {
        parentPage.words[first] = child;
      }
    }
    return true;
  }
}
