package io.causeline.agent.trace;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One build of the framework, and whether the agent can record it.
 *
 * @param product "Pekko" or "Akka"
 * @param scala "2.12", "2.13" or "3"
 */
public record Build(String product, String version, String scala) {
  private static final Pattern KNOWN =
      Pattern.compile("Pekko (1\\.[0-7]\\..*|2\\.0\\.\\d+)|Akka 2\\.6\\..*");

  /** Its hooks name lambdas and anonymous classes by numbers, which any release may change. */
  private static final String KNOWN_FOR_SCALA_3 = "Pekko 1.1.5";

  /**
   * {@code agent/on-jars} sets this, to find out what holds on a build that is not supported. It is
   * off because a missed hook there gives wrong verdicts. See journal/decisions/pekko-2.md.
   */
  private static final boolean ON_TRIAL = Boolean.getBoolean("causeline.test.any-build");

  public static boolean isOnTrial() {
    return ON_TRIAL;
  }

  public boolean isPekko2() {
    return product.equals("Pekko") && version.startsWith("2.");
  }

  /** The build that has this class of the package {@code actor}. */
  public static Build of(Class<?> type, String version) {
    // Scala 3 uses the library of 2.13.
    String library =
        (String)
            Reflect.call(
                Loaders.objectBeside(type, "scala.util.Properties"), "versionNumberString");
    boolean scala3 = false;
    Object caseObject = Loaders.objectBeside(type, type.getPackageName() + ".PoisonPill");
    for (Class<?> face : caseObject.getClass().getInterfaces()) {
      scala3 |= face.getName().startsWith("scala.deriving.");
    }
    return new Build(
        type.getName().startsWith("akka.") ? "Akka" : "Pekko",
        version,
        scala3 ? "3" : library.startsWith("2.12.") ? "2.12" : "2.13");
  }

  /** Why a node with this build is a gap, or null if the start-up probe is to decide. */
  public @Nullable String refusal() {
    String release = product + " " + version;
    if (ON_TRIAL) {
      return null;
    } else if (!KNOWN.matcher(release).matches()) {
      return release + " is not a version that the agent knows";
    } else if (scala.equals("2.12")) {
      return this + " is not supported; use its build for 2.13";
    } else if (scala.equals("3") && !release.equals(KNOWN_FOR_SCALA_3)) {
      return this + " is not supported; use its build for 2.13, or " + KNOWN_FOR_SCALA_3;
    }
    return null;
  }

  @Override
  public String toString() {
    return product + " " + version + " for Scala " + scala;
  }
}
