package io.causeline.agent.trace;

/**
 * Finds a library's classes, which the agent's own loader cannot see, by way of another of them.
 */
public final class Loaders {
  private Loaders() {}

  public static Class<?> classBeside(Class<?> other, String name) {
    try {
      return Class.forName(name, false, other.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new LinkageError(name, e);
    }
  }

  /** The Scala object of this name below the root package of one of the framework's classes. */
  public static Object frameworksObject(Class<?> other, String name) {
    String full = other.getName();
    String root = full.substring(0, full.length() - Framework.nameOf(other).length());
    return objectBeside(other, root + name);
  }

  /** The Scala object of this name. */
  public static Object objectBeside(Class<?> other, String name) {
    try {
      return classBeside(other, name + "$").getField("MODULE$").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
