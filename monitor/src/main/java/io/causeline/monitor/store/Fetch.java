package io.causeline.monitor.store;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.List;

/**
 * Asks a monitor for some nodes' pieces of a slice.
 *
 * @param fromSpools no monitor has them, so their intakes should ask the agents
 */
public record Fetch(long slice, boolean fromSpools, List<Wanted> nodes) {

  /**
   * One node whose pieces are not all with the asker.
   *
   * @param notBefore no batch with a lower number belongs to the slice; only with {@code
   *     fromSpools}
   * @param held the numbers of the slice's pieces that the asker has
   */
  public record Wanted(int node, long notBefore, List<Long> held) {}

  /**
   * Follows the pieces that were sent. The asker cannot tell a piece that was dropped on the way
   * from one that the sender lacks, so only an answer with {@code nothing} settles anything.
   *
   * @param nothing the sender had no piece to send
   * @param beyondSpools the nodes whose agents are connected to the sender, and no longer have them
   * @param shelved it has pieces of the slice that it can send only later
   */
  record Answer(long slice, boolean nothing, List<Integer> beyondSpools, boolean shelved) {
    byte[] encode() {
      ByteWriter out = new ByteWriter().varint(slice);
      out.int8(nothing ? 1 : 0).int8(shelved ? 1 : 0).varint(beyondSpools.size());
      beyondSpools.forEach(out::varint);
      return out.toArray();
    }

    static Answer decode(byte[] body) {
      ByteReader in = new ByteReader(body);
      long slice = in.varint();
      boolean nothing = in.int8() != 0;
      boolean shelved = in.int8() != 0;
      return new Answer(slice, nothing, in.list(ByteReader::count), shelved);
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().varint(slice).int8(fromSpools ? 1 : 0).varint(nodes.size());
    for (Wanted wanted : nodes) {
      out.varint(wanted.node).varint(wanted.notBefore).varint(wanted.held.size());
      wanted.held.forEach(out::varint);
    }
    return out.toArray();
  }

  public static Fetch decode(byte[] body) {
    ByteReader in = new ByteReader(body);
    return new Fetch(
        in.varint(),
        in.int8() != 0,
        in.list(item -> new Wanted(item.count(), item.varint(), item.list(ByteReader::varint))));
  }
}
