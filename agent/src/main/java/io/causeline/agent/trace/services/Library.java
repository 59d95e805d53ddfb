package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Node;
import java.util.regex.Pattern;

/**
 * A library that carries order between services or threads. Its hooks rest on private code that the
 * start-up probe cannot run, so its version is checked, and so is that they fire when it is used.
 */
@SuppressWarnings("ImmutableEnumChecker") // There is one state for each library and JVM.
public enum Library {
  /** Confluent numbers its builds of the same releases in its own way. */
  KAFKA(
      "kafka-clients",
      "(2\\.[78]|3\\.\\d|4\\.[0-4])\\..*|(6\\.[12]|7\\.\\d|8\\.[0-4])\\..*-(ccs|ce)",
      true),
  FRAMEWORK_HTTP("the framework's HTTP"),
  JDK_HTTP("the JDK's HTTP"),
  GRPC("grpc-java"),
  PLAY("Play or AsyncHttpClient"),
  GUAVA("Guava"),
  CATS("cats-effect"),
  ZIO("ZIO"),
  REACTOR("Reactor"),
  RXJAVA("RxJava"),
  COROUTINES("Kotlin's coroutines");

  private final String artifact;
  private final String knownVersions;
  private final boolean hasPublicHooks;
  private volatile boolean understood = true;

  /**
   * @param hasPublicHooks whether hooks on its public methods still record its crossings, as exits
   *     and entrances, when it is not understood. Otherwise the node is then unchecked
   */
  Library(String artifact, String knownVersions, boolean hasPublicHooks) {
    this.artifact = artifact;
    this.knownVersions = knownVersions;
    this.hasPublicHooks = hasPublicHooks;
  }

  /** Without the hooks of such a library, nothing shows that it has carried order. */
  Library(String name) {
    this(name, ".*", false);
  }

  public boolean hasPublicHooks() {
    return hasPublicHooks;
  }

  /** False once the hooks on its private code must not be believed. */
  public boolean isUnderstood() {
    return understood;
  }

  /** Call it when the application first uses the library. */
  public void checkVersion(String version) {
    if (!knows(version)) {
      distrust(version + " is not a version that the agent knows");
    }
  }

  boolean knows(String version) {
    return Pattern.matches(knownVersions, version);
  }

  /** Says that the library has done something for which this hook should have fired. */
  public void hookIsSilent(String hook) {
    distrust("the hook " + hook + " does not fire");
  }

  /** From now on no verdict rests on the hooks on the library's private code. */
  public void distrust(String reason) {
    if (!understood) {
      return;
    }
    understood = false;
    if (hasPublicHooks) {
      Node.warn("order through " + artifact + " is unknown: " + reason);
    } else {
      Node.blind(artifact + ": " + reason);
    }
  }
}
