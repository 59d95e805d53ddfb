package io.causeline.recorder.fields;

/** How an actor's id leaves the machine. */
public enum IdForm {
  CLEAR,
  HASHED,
  /** It is sent as unreadable, since it may be or contain an id that must be hashed. */
  WITHHELD
}
