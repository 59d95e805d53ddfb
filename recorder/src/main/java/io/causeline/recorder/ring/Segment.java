package io.causeline.recorder.ring;

import io.causeline.recorder.base.Memory;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All the memory that an application's threads share with their sender, which may be in another
 * process. It outlives a sender, so it also holds what the next one needs to know.
 *
 * <pre>
 * | control | clock | ties | members | losses | ring |
 * </pre>
 */
public class Segment {
  /** Of the slots before this count, some held record has a decision that was never written. */
  public static final int OUTCOME_LOST = 8;

  static final int CLOCK = 16;
  static final int TIES = 32;
  static final int MEMBERS = TIES + Ties.WORDS;
  static final int FOUND_NAMES = MEMBERS + ClusterMembers.WORDS;
  public static final int LOSSES = FOUND_NAMES + FoundNames.WORDS;
  public static final int RING = LOSSES + Losses.WORDS;

  private static final int ASSIGNED = 0;
  private static final int FOLLOWED = 1;
  private static final int EXITED = 2;
  private static final int TOKEN = 3;
  private static final int CLUSTER = 4;
  private static final int NODE = 5;
  private static final int UNCONFIRMED_SINCE = 6;

  public final Memory memory;
  public final int ringRecords;

  public Segment(Memory memory, int ringRecords) {
    this.memory = memory;
    this.ringRecords = ringRecords;
  }

  public static Segment onHeap(int ringRecords) {
    return new Segment(Memory.onHeap(words(ringRecords)), ringRecords);
  }

  public static int words(int ringRecords) {
    return RING + Ring.words(ringRecords);
  }

  public SharedClock clock(LongSupplier localNanos) {
    return new SharedClock(memory, localNanos);
  }

  /** Numbers the sender's next assignment. No two senders of one segment use the same number. */
  public int nextAssignment() {
    long number = memory.getVolatile(ASSIGNED) + 1;
    memory.setVolatile(ASSIGNED, number);
    return (int) number;
  }

  /** The number of the latest assignment that the application has taken up. */
  public int followed() {
    return (int) memory.getVolatile(FOLLOWED);
  }

  public void noteFollowed(int assignment) {
    memory.setVolatile(FOLLOWED, assignment);
  }

  /** Whether the application has stopped recording by itself, as a killed one has not. */
  public boolean hasExited() {
    return memory.getVolatile(EXITED) != 0;
  }

  public void noteExit() {
    memory.setVolatile(EXITED, 1);
  }

  /** The local time since which the {@link #lastNode}'s events may not have reached a monitor. */
  public long unconfirmedSince() {
    return memory.getVolatile(UNCONFIRMED_SINCE);
  }

  public void noteUnconfirmedSince(long localNanos) {
    memory.setVolatile(UNCONFIRMED_SINCE, localNanos);
  }

  public void noteNode(Identity node) {
    memory.setVolatile(NODE, 0);
    memory.set(TOKEN, node.token());
    memory.set(CLUSTER, node.cluster());
    memory.setVolatile(NODE, node.node());
  }

  /** The node that an earlier sender registered, if there was one. */
  public @Nullable Identity lastNode(String name) {
    int node = (int) memory.getVolatile(NODE);
    return node == 0 ? null : new Identity(name, memory.get(TOKEN), memory.get(CLUSTER), node, 0);
  }
}
