package io.causeline.recorder.ring;

import io.causeline.recorder.Registration;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.ForkedSend;
import java.util.List;

/**
 * What a sender tells the application to record, and as which node.
 *
 * @param number rises with each assignment, and marks the records that are made under it
 * @param keyPrint the fingerprint of the key that will hash values; 0 if there is none
 * @param off whether the operator has switched the node off
 */
public record RecordingOrder(int number, Node node, CapturePlan plan, long keyPrint, boolean off) {

  /**
   * A {@link Registration}, as far as the sender decides it.
   *
   * @param firstSlot the ring's count of records when the node began
   */
  public record Node(int generation, long cluster, int id, long trustedFrom, long firstSlot) {}

  /** Whoever is told. It may take up an assignment at once or later. */
  public interface Follower {
    void follow(RecordingOrder assignment);

    /** The JVM is no node: no monitor has answered, or they no longer know it. */
    void unassign();

    /** Says that an exit need not wait, since no monitor knows the node and none is there. */
    default void allowExit() {}

    /** Says that the last batch is made and spooled, and that no monitor will take it soon. */
    default void monitorsAreAway() {}

    /** For the next sender, since every monitor that was configured may have been replaced. */
    default void membersAre(List<String> members) {}

    /** Names the sends that are to have their lines, however often they are made. */
    default void forksAre(List<ForkedSend> sends) {}

    /** The sender is closing, so nothing may be recorded ever again. */
    void stop();
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().varint(number);
    out.varint(node.generation).int64(node.cluster).varint(node.id);
    out.varint(node.trustedFrom).varint(node.firstSlot);
    return out.blob(plan.encode()).int64(keyPrint).int8(off ? 1 : 0).toArray();
  }

  public static RecordingOrder decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new RecordingOrder(
        in.count(),
        new Node(in.count(), in.int64(), in.count(), in.varint(), in.varint()),
        CapturePlan.decode(in.blob()),
        in.int64(),
        in.int8() != 0);
  }
}
