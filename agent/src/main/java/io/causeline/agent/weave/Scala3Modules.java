package io.causeline.agent.weave;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of Pekko's modules are tested in their builds for Scala 3. In any other, a hook could
 * miss its method unnoticed, and the start-up probe runs none of them.
 */
public final class Scala3Modules {
  private static final String ROOT = "org/apache/pekko/";

  /** The packages of actors, streams and remoting. */
  private static final Set<String> TESTED =
      Set.of(
          "actor",
          "annotation",
          "compat",
          "dispatch",
          "event",
          "io",
          "japi",
          "pattern",
          "pki",
          "protobufv3",
          "remote",
          "routing",
          "serialization",
          "stream",
          "util");

  /** Other modules that lie in those packages. */
  private static final List<String> WITHIN =
      List.of(
          "actor/testkit/",
          "remote/testconductor/",
          "remote/testkit/",
          "serialization/jackson/",
          "stream/connectors/",
          "stream/testkit/",
          "stream/typed/");

  private Scala3Modules() {}

  /** The untested module that has the class file of this name, whatever its Scala; or null. */
  public static @Nullable String untested(String internalName) {
    int end = internalName.startsWith(ROOT) ? internalName.indexOf('/', ROOT.length()) : -1;
    if (end < 0) {
      return internalName.startsWith("play/core/server/") ? "Play" : null;
    }
    for (String module : WITHIN) {
      if (internalName.startsWith(module, ROOT.length())) {
        return "pekko-" + module.substring(0, module.length() - 1).replace('/', '-');
      }
    }
    String first = internalName.substring(ROOT.length(), end);
    return TESTED.contains(first) ? null : "pekko-" + first;
  }

  /** Scala 3 gives each top-level class an attribute of this name. */
  public static boolean isScala3(byte[] classFile) {
    return new String(classFile, StandardCharsets.ISO_8859_1).contains("\1\0\5TASTY");
  }

  public static String refusal(String module) {
    return module + " for Scala 3 is not supported; use Pekko's builds for 2.13";
  }
}
