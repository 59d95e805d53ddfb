package io.causeline.agent.trace;

/** A carrier that also holds the framework's message. */
public interface Parcel extends Carrier {
  Object causelineMessage();
}
