package io.causeline.agent.weave;

import io.causeline.agent.trace.Build;
import io.causeline.agent.trace.Node;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of Pekko's modules are tested in their builds for Scala 3, and in Pekko 2. In any
 * other, a hook could miss its method unnoticed, and the start-up probe runs none of them.
 */
public final class UntestedModules {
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

  private static final Set<String> TESTED_IN_PEKKO_2 =
      Set.of("pekko-cluster", "pekko-persistence", "pekko-serialization-jackson");

  /** Other modules that lie in those packages. */
  private static final List<String> WITHIN =
      List.of(
          "actor/testkit/",
          "cluster/metrics/",
          "cluster/sharding/",
          "persistence/query/",
          "persistence/testkit/",
          "remote/testconductor/",
          "remote/testkit/",
          "serialization/jackson/",
          "serialization/jackson3/",
          "stream/connectors/",
          "stream/testkit/",
          "stream/typed/");

  /** A class may load before an actor system tells its release, or after. */
  private static final Set<String> LOADED = ConcurrentHashMap.newKeySet();

  private static volatile boolean runsPekko2;

  private UntestedModules() {}

  /** The module that has this class file, unless it is tested in every supported build. */
  public static @Nullable String of(String internalName) {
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

  /** Makes the node a gap if this class is of a module that is untested in its build. */
  static void noteClass(String internalName, byte[] classFile) {
    String module = Build.isOnTrial() ? null : of(internalName);
    if (module == null) {
      return;
    } else if (isScala3(classFile)) {
      Node.blind(module + " for Scala 3 is not supported; use Pekko's builds for 2.13");
    }
    if (!TESTED_IN_PEKKO_2.contains(module) && LOADED.add(module) && runsPekko2) {
      refuseInPekko2(module);
    }
  }

  /** Notes the build of an actor system. */
  public static void noteBuild(Build build) {
    if (build.isPekko2()) {
      runsPekko2 = true;
      LOADED.forEach(UntestedModules::refuseInPekko2);
    }
  }

  private static void refuseInPekko2(String module) {
    Node.blind(module + " is not supported with Pekko 2; use Pekko 1.7");
  }

  /** Scala 3 gives each top-level class an attribute of this name. */
  private static boolean isScala3(byte[] classFile) {
    return new String(classFile, StandardCharsets.ISO_8859_1).contains("\1\0\5TASTY");
  }
}
