package io.causeline.wire;

/**
 * Says in which of a node's actor systems an entity or a persistent actor runs.
 *
 * <pre>
 * | realm (12 bits) | number (10) |
 * </pre>
 *
 * The realm is a code of what all members of one cluster must share, so systems of different realms
 * are in different clusters. The number tells apart one JVM's systems of one realm, and the actors
 * of one entity that live at once in one system. A scripted run has the realm 0, and is one
 * cluster.
 */
public final class Homes {
  public static final int BITS = 22;
  public static final int NUMBERS = 1 << 10;

  /** For the entities that found no number free. It tells none apart, so they show no id. */
  public static final int CROWDED = NUMBERS - 1;

  private static final int REALMS = (1 << BITS) / NUMBERS;

  private Homes() {}

  /** It is never 0. */
  public static int realmNamed(String name) {
    return 1 + (int) Long.remainderUnsigned(Keys.code(name), REALMS - 1);
  }

  public static int of(int realm, int number) {
    return realm * NUMBERS + number % NUMBERS;
  }

  public static int realm(int home) {
    return home / NUMBERS;
  }

  public static boolean isCrowded(int home) {
    return home % NUMBERS == CROWDED;
  }
}
