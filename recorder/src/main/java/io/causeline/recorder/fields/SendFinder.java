package io.causeline.recorder.fields;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a class file for its messages. Only the agent knows the framework's ways to send. */
public interface SendFinder {
  /** Whether the class sends one of these types, or declares that an actor takes one. */
  boolean usesAsMessage(byte[] classFile, Set<String> binaryNames, @Nullable ClassLoader loader);
}
