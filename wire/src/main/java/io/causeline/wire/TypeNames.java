package io.causeline.wire;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Says which classes a type name in a rule stands for. */
public final class TypeNames {
  /** How Scala spells a failed reply, which has no class of its own. */
  public static final String FAILED_REPLY = "StatusReply.Error";

  public static final List<String> ROOTS = List.of("org.apache.pekko.", "akka.");

  /** Supertypes that a compiler or a generator adds. An application's class may share the name. */
  private static final Pattern ADDED =
      Pattern.compile(
          "scala\\.(Product\\d*|Equals|reflect\\.Enum|runtime\\.EnumValue|deriving\\.Mirror.*)"
              + "|java\\.lang\\.(Record|Enum|constant\\.Constable)"
              + "|.*\\.protobuf(\\w*\\.internal)?\\.Message");

  private static final Set<String> NEVER_HIDDEN = Set.of("java.lang.Object", "java.lang.String");

  private static final String TOP_LEVEL = "$package";

  private TypeNames() {}

  /**
   * Whether {@code written}, a simple, nested or qualified name, names the class with this binary
   * name. Callers try each supertype. A Scala object's closing {@code $} is ignored.
   */
  public static boolean matches(String written, String binaryName) {
    String dotted = dotted(binaryName);
    if (isFailedReply(binaryName) && written.endsWith(FAILED_REPLY)) {
      dotted += ".Error";
    }
    return dotted.equals(written)
        || (dotted.endsWith("." + written)
            && (written.contains(".") || !ADDED.matcher(dotted).matches()));
  }

  /**
   * The same, where a name that fits one of the application's {@linkplain OwnClasses own classes}
   * does not also mean the framework's.
   */
  public static boolean matches(String written, String binaryName, Collection<String> own) {
    if (!matches(written, binaryName)) {
      return false;
    } else if (isFrameworks(binaryName)
        && !dotted(binaryName).equals(written)
        && !NEVER_HIDDEN.contains(binaryName)) {
      for (String namesake : own) {
        if (matches(written, namesake)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether the class is Pekko's or Akka's, or belongs to Scala or Java. */
  public static boolean isFrameworks(String binaryName) {
    return !belowRoot(binaryName).isEmpty() || isPlatforms(binaryName);
  }

  /** The name below Pekko's or Akka's root package; empty if the class is not theirs. */
  public static String belowRoot(String binaryName) {
    for (String root : ROOTS) {
      if (binaryName.startsWith(root)) {
        return binaryName.substring(root.length());
      }
    }
    return "";
  }

  /**
   * Whether the framework sends it only for itself. Applications send the likes of {@code Done}.
   */
  public static boolean isFrameworksTraffic(String binaryName) {
    return !belowRoot(binaryName).isEmpty()
        && !belowRoot(binaryName).matches("(Done|NotUsed|actor\\.Status|pattern\\.StatusReply).*");
  }

  public static boolean isPlatforms(String binaryName) {
    return binaryName.startsWith("java.") || binaryName.startsWith("scala.");
  }

  /** A successful {@code StatusReply} is unwrapped, so one that rules see has failed. */
  public static boolean isFailedReply(String binaryName) {
    return binaryName.endsWith(".pattern.StatusReply");
  }

  /**
   * The binary name of a class that is declared in a method, less the number that its compiler
   * added: Scala's {@code Main$Crane$1} and Java's {@code Main$1Crane} are both {@code Main$Crane}.
   */
  public static String ofLocal(String binaryName) {
    return binaryName.replaceFirst("\\$\\d+(\\$?)$", "$1").replaceFirst("\\$\\d+([^$]+)$", "\\$$1");
  }

  public static String simpleName(String binaryName) {
    String dotted = dotted(binaryName);
    return dotted.substring(dotted.lastIndexOf('.') + 1);
  }

  private static String dotted(String binaryName) {
    int end = binaryName.endsWith("$") ? binaryName.length() - 1 : binaryName.length();
    // Scala 3 puts what stands at the top of Dock.scala in the class Dock$package.
    end -= binaryName.startsWith(TOP_LEVEL, end - TOP_LEVEL.length()) ? TOP_LEVEL.length() : 0;
    return binaryName.substring(0, end).replace('$', '.');
  }
}
