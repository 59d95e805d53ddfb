package io.causeline.recorder.ring;

import io.causeline.recorder.base.Memory;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The rules' names that this JVM has a class or an entity type for, in its {@link Segment}. The
 * monitors rest no verdict on the absence of a name that no JVM has had.
 */
public final class FoundNames {
  /** Past so many, the oldest are no longer repeated. */
  private static final int NAMES_MAX = 2040;

  private static final int COUNT = Segment.FOUND_NAMES;
  private static final int NAMES = COUNT + 8;
  static final int WORDS = 8 + NAMES_MAX;

  private final Set<String> found = ConcurrentHashMap.newKeySet();
  private Memory memory;

  // The rest is the sender's.
  private long countSaid;
  private long periodSaid;

  public FoundNames(Memory memory) {
    this.memory = memory;
  }

  public synchronized void moveTo(Memory shared) {
    memory = shared;
    found.forEach(this::write);
  }

  /** It takes a lock only for a name that is new. */
  public void add(String name) {
    if (!found.contains(name)) {
      synchronized (this) {
        write(name);
        found.add(name);
      }
    }
  }

  private void write(String name) {
    long count = memory.getVolatile(COUNT);
    memory.setVolatile(NAMES + (int) (count % NAMES_MAX), Keys.code(name));
    memory.setVolatile(COUNT, count + 1);
  }

  /** For the sender: what the batch with this watermark must say. */
  public List<Notice> take(long watermark) {
    long count = memory.getVolatile(COUNT);
    long period = watermark / Notice.Ties.REPEAT_MICROS;
    if (count == 0 || (count == countSaid && period == periodSaid)) {
      return List.of();
    }
    countSaid = count;
    periodSaid = period;
    return List.of(
        new Notice.FoundNames(
            IntStream.range(0, (int) Math.min(count, NAMES_MAX))
                .mapToObj(at -> memory.getVolatile(NAMES + at))
                .toList()));
  }
}
