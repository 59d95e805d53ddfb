package testapp;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The notes that have been made, and that no handler has had yet. */
final class Unheard {
  private static final Set<String> IDS = ConcurrentHashMap.newKeySet();
  private static int made;

  private Unheard() {}

  static synchronized Note note(String id) {
    made++;
    IDS.add(id);
    return Asker.note(id);
  }

  static void hear(Object note) {
    IDS.remove(((Note) note).id());
  }

  /** Waits until all are heard, and returns how many there have been. */
  static synchronized int await() throws InterruptedException {
    for (int left = 3_000; !IDS.isEmpty(); left--) {
      if (left == 0) {
        throw new IllegalStateException("no actor has got " + IDS);
      }
      Thread.sleep(20);
    }
    return made;
  }
}
