package io.causeline.recorder;

import java.util.Set;

/** Reads a class file for its messages. Only the agent knows the framework's ways to send. */
public interface SendFinder {
  /** Whether the class sends one of these types, or declares that an actor takes one. */
  boolean usesAsMessage(byte[] classFile, Set<String> binaryNames);
}
