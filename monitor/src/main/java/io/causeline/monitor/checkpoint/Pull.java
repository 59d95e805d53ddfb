package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import io.causeline.wire.WireException;

/**
 * Brings what this monitor lacks of a peer's chain into memory, a part at a time. A request is its
 * urgency, the partition, the chain, an offset and a length. Its answer has the partition, the
 * chain and the offset before the bytes.
 */
final class Pull {
  private static final int PART_BYTES = 2 << 20;
  private static final long ANSWER_MICROS = Timing.RETRY / 2;

  /** After so many requests with no answer, another source may be better. */
  private static final int TRIES_MAX = 3;

  final int partition;
  final String source;
  final ChainTip before;
  final ChainTip target;
  final int length;
  Pages bytes = Pages.EMPTY;

  /** A takeover waits for it. Otherwise it is a backup, which waits for pieces. */
  boolean urgent;

  private int tries;
  private long askedAt;
  private boolean refused;

  Pull(int partition, String source, ChainTip own, ChainTip target) {
    this.partition = partition;
    this.source = source;
    this.target = target;
    before = own.id() == target.id() ? own : ChainTip.NONE;
    length = target.length() - before.length();
  }

  boolean isComplete() {
    return bytes.length() == length;
  }

  /** How many requests in a row have had their time, and no answer. */
  int unanswered() {
    return Math.max(0, tries - 1);
  }

  /** Asks for the next part if that is due. It returns false if the pull has failed. */
  boolean advance(Surroundings around) {
    long now = around.monotonic().getAsLong();
    if (refused || around.peers().live(source) == null) {
      return false;
    }
    if (tries > 0 && now - askedAt < ANSWER_MICROS * tries) {
      return true;
    }
    if (tries == TRIES_MAX) {
      return false;
    }
    tries++;
    askedAt = now;
    ByteWriter out = new ByteWriter().int8(urgent ? 1 : 0).varint(partition).int64(target.id());
    out.varint(before.length() + bytes.length());
    out.varint(Math.min(PART_BYTES, length - bytes.length()));
    around.links().send(source, Topic.CHAIN_PART_WANTED, out.toArray());
    return true;
  }

  /** Takes an answer, from after its partition. */
  void received(ByteReader in) {
    if (in.int64() == target.id() && in.count() == before.length() + bytes.length()) {
      int count = Math.min(in.remaining(), length - bytes.length());
      bytes = bytes.plus(Pages.copyOf(in.bytes(), in.position(), in.position() + count));
      refused = count == 0;
      tries = 0;
    }
  }

  static boolean isUrgent(byte[] request) {
    return new ByteReader(request).int8() != 0;
  }

  static byte[] answer(byte[] request, Chains chains) {
    ByteReader in = new ByteReader(request);
    in.skip(1);
    int partition = readPartition(in);
    long chain = in.int64();
    int offset = in.count();
    byte[] part = chains.part(partition, chain, offset, Math.min(PART_BYTES, in.count()));
    ByteWriter head = new ByteWriter().varint(partition).int64(chain).varint(offset);
    return new ByteWriter(head.size() + part.length).raw(head).raw(part, 0, part.length).bytes();
  }

  static int readPartition(ByteReader in) {
    int partition = in.count();
    if (partition >= Keys.PARTITIONS) {
      throw new WireException("there is no partition " + partition);
    }
    return partition;
  }
}
