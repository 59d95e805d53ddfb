package io.causeline.recorder;

import io.causeline.wire.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link io.causeline.wire.Mark#READ}. A number that is unknown is 0.
 *
 * @param place a topic, a persistence id or a host
 * @param offset a record's offset, an event's sequence number, or the clock that tells a call from
 *     others
 * @param age milliseconds since the write, by the store's clock
 * @param requestClock for a response, the clock of its request's write
 * @param producer a code of the id that a Kafka broker gave to the record's writer
 * @param topicId a code of its topic's id, if that writer has none
 */
public record Read(
    Transport transport,
    @Nullable String place,
    long position,
    long proof,
    int partition,
    long offset,
    long age,
    long requestClock,
    long producer,
    long topicId) {
  /** A request or a response, which has no position. */
  public static Read ofCall(Transport transport, @Nullable String host, long requestClock) {
    return new Read(transport, host, 0, 0, 0, 0, 0, requestClock, 0, 0);
  }

  /** The same part, which surely belongs to the call whose writes give this clock. */
  public Read within(long call) {
    return new Read(
        transport, place, position, proof, partition, call, age, requestClock, producer, topicId);
  }

  /**
   * The same part, of a call that is linked.
   *
   * @param address a code of the server's address, as this end knows it
   * @param stamped the id in the other end's stamp
   */
  public Read linked(long address, long stamped) {
    return new Read(
        transport,
        place,
        position,
        address,
        partition,
        offset,
        age,
        requestClock,
        stamped,
        topicId);
  }

  public Read withAge(long millis) {
    return new Read(
        transport,
        place,
        position,
        proof,
        partition,
        offset,
        millis,
        requestClock,
        producer,
        topicId);
  }
}
