package io.causeline.wire;

/** The events that a rule can name. The order is part of the wire format. */
public enum EventKind {
  SEND,
  RECEIVE,
  START,
  STOP,
  FAIL,
  DEAD_LETTER
}
