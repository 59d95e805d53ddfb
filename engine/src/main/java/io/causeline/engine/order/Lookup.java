package io.causeline.engine.order;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One question, which may go to several monitors, and what they have answered. */
public final class Lookup {
  /** Null if only the {@link #extents} are wanted. */
  public final @Nullable Question question;

  /** The slices of which it is not known which records they hold. */
  public final long[] extents;

  /** Whether it is about old time, and so goes to every monitor's archive. */
  public final boolean ofArchives;

  /**
   * Whether the archives' first copies were not enough, so that it now goes to their spare ones.
   */
  public boolean ofSpares;

  /**
   * Stands for the rule that asks, or is 0 if none does. Each rule has its own share of the time.
   */
  public int share;

  public final Reply reply = new Reply();

  /** It decides whose missing pieces matter. */
  final Coverage askedFrom;

  /** The nodes whose records it asks for. */
  IntPredicate nodes = any -> true;

  boolean done;

  Lookup(@Nullable Question question, long[] extents, boolean ofArchives, Coverage askedFrom) {
    this.askedFrom = askedFrom;
    this.ofArchives = ofArchives;
    this.question = question;
    this.extents = extents;
  }

  /** Throws until the reply is whole. */
  Reply await() {
    if (!done) {
      throw NotYet.INSTANCE;
    }
    return reply;
  }
}
