package io.causeline.recorder;

/** How an actor's id leaves the machine. */
enum IdForm {
  CLEAR,
  HASHED,
  /** It is sent as unreadable, since it may be or contain an id that must be hashed. */
  WITHHELD
}
