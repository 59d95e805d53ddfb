package io.causeline.engine.log;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Makes each receive findable from its send. A receive often arrives first, since nodes ship
 * separately, and then waits with the sender's log. One thread links for each sending node.
 */
public final class ChildLinker {
  private final StepLog log;

  public ChildLinker(StepLog log) {
    this.log = log;
  }

  /** Takes pairs of a send's record and its receive. */
  public void link(LongArrayList pairs) {
    long[] ids = pairs.elements();
    for (int at = 0; at < pairs.size(); at += 2) {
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
      if (!link(sender, ids[at], ids[at + 1]) && !log.isExpired(ids[at + 1])) {
        ids[kept++] = ids[at];
        ids[kept++] = ids[at + 1];
      }
    }
    sender.earlyChildren.size(kept);
  }

  private boolean link(NodeLog sender, long parent, long child) {
    if (Stamp.seq(parent) >= sender.endSeq) {
      return false;
    }
    Page parentPage = sender.page(parent);
    NodeLog receiver = log.find(Stamp.node(child));
    Page childPage = receiver == null ? null : receiver.page(child);
    if (parentPage != null && childPage != null) {
      int first = Page.base(parent) + Page.FIRST_CHILD;
      long sibling = parentPage.words[first];
      parentPage.words[first] = child;
      if (sibling != Stamp.NONE) {
        childPage.words[Page.base(child) + Page.NEXT_SIBLING] = sibling;
      }
    }
    return true;
  }
}
