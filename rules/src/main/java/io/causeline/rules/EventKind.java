package io.causeline.rules;

/** The events that a pattern can name. */
public enum EventKind {
  SEND,
  RECEIVE,
  START,
  STOP,
  FAIL,
  DEAD_LETTER
}
