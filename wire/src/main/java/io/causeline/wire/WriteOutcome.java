package io.causeline.wire;

/** What became of a write to a journal or to Kafka. The order is part of the wire format. */
public enum WriteOutcome {
  /** It is at its position, and nowhere else. */
  ONCE,

  /** It is at its position, and a retry may have left copies at others. */
  AT_LEAST_ONCE,

  /** It may be anywhere or nowhere, as with {@code acks=0} or after a time-out. */
  UNKNOWN,

  NEVER
}
