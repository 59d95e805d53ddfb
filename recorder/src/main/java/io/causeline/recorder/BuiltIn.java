package io.causeline.recorder;

/** Messages that the application does not write. Pass one wherever a message is expected. */
public enum BuiltIn {
  SPAWN,
  TIMER,
  CALLBACK,
  COMPLETION,
  SIGNAL,
  PERSISTED,
  DEATH_NOTICE
}
