package io.causeline.wire;

/** Says which classes a type name in a rule stands for. */
public final class TypeNames {
  private TypeNames() {}

  /**
   * Whether {@code written}, a simple, nested or qualified name, names the class with this binary
   * name. Callers try each supertype. A Scala object's closing {@code $} is ignored.
   */
  public static boolean matches(String written, String binaryName) {
    String dotted = dotted(binaryName);
    return dotted.equals(written) || dotted.endsWith("." + written);
  }

  public static String simpleName(String binaryName) {
    String dotted = dotted(binaryName);
    return dotted.substring(dotted.lastIndexOf('.') + 1);
  }

  private static String dotted(String binaryName) {
    int end = binaryName.endsWith("$") ? binaryName.length() - 1 : binaryName.length();
    return binaryName.substring(0, end).replace('$', '.');
  }
}
