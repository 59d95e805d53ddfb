package io.causeline.engine.chain;

import org.jspecify.annotations.Nullable;

/** The reasons for which a chain is incomplete at an event. */
public final class Cuts {
  static final String LIMIT = "its causes are past the limit of 1,000 events";
  static final String POLLED = "a polling thread read it, so what it caused is unknown";
  static final String UNKNOWN_PAST = "its past is unknown: it was handed on unrecorded";
  static final String OLD_WAITS = "its thread's earlier waits could not be read";
  static final String WRITE = "the write that it read is lost, or no longer kept";
  static final String FORK = "the way to its fork is lost, or too long to follow";
  public static final String EVENT = "an event of the chain is lost, or no longer kept";
  public static final String PATH = "a path that the verdict rests on could not be fetched";
  public static final String WAY = "the way to the actor that owes the event is not fully known";
  public static final String MATCHES = "some matches are lost, or past the limit of 1,000 events";
  public static final String UNDECIDED = "a handler or a set-up in the chain had not yet ended";

  private Cuts() {}

  /** {@code stage} is null if the agent did not say. */
  static String inStream(@Nullable String stage) {
    return "its causes are not followed through "
        + (stage == null ? "" : stage + " in ")
        + "its stream";
  }

  static String lostOn(String node) {
    return "its cause on " + node + " is lost, or no longer kept";
  }
}
