package io.causeline.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.wire.Notice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The shards that live on this node, in its {@link Segment}. One that finds no room goes unsaid,
 * which only leaves more verdicts to a loss elsewhere.
 */
final class HostedShards {
  private static final int KINDS_MAX = 64;
  private static final int SHARDS_MAX = 2048;
  private static final int NAME_WORDS = 15;

  private static final int CHANGES = Segment.SHARDS;

  /** For each kind, its count of shards and its name's length in one word, and then the name. */
  private static final int KINDS = CHANGES + 8;

  /** Each is 0, or the number of its change in 26 bits, its kind in 6, and its shard in 32. */
  private static final int SLOTS = KINDS + KINDS_MAX * (1 + NAME_WORDS);

  static final int WORDS = SLOTS + SHARDS_MAX - Segment.SHARDS;

  private record Kind(String name, int count) {}

  private final Memory memory;

  /** The application's. */
  private final List<Kind> kinds = new ArrayList<>();

  /** The sender's: when it first saw each slot's word. */
  private Map<Long, Long> seenSince = Map.of();

  HostedShards(Memory memory) {
    this.memory = memory;
  }

  /** Returns what to call when the shard stops. */
  synchronized Runnable start(String name, int count, int shard) {
    int kind = numberOf(new Kind(name, count));
    for (int at = SLOTS; kind >= 0 && at < SLOTS + SHARDS_MAX; at++) {
      if (memory.getVolatile(at) == 0) {
        int slot = at;
        set(slot, (changes() % (1 << 25) + 1) << 38 | (long) kind << 32 | shard);
        return () -> set(slot, 0);
      }
    }
    return () -> {};
  }

  private synchronized void set(int slot, long word) {
    memory.setVolatile(slot, word);
    memory.setVolatile(CHANGES, changes() + 1);
  }

  private int numberOf(Kind kind) {
    byte[] name = kind.name.getBytes(UTF_8);
    if (!kinds.contains(kind)
        && kinds.size() < KINDS_MAX
        && name.length <= NAME_WORDS * Long.BYTES) {
      int at = KINDS + kinds.size() * (1 + NAME_WORDS);
      ByteBuffer words = ByteBuffer.allocate(NAME_WORDS * Long.BYTES).put(0, name);
      memory.setVolatile(at, (long) kind.count << 32 | name.length);
      IntStream.rangeClosed(1, NAME_WORDS)
          .forEach(word -> memory.setVolatile(at + word, words.getLong()));
      kinds.add(kind);
    }
    return kinds.indexOf(kind);
  }

  long changes() {
    return memory.getVolatile(CHANGES);
  }

  /** For the sender. It reads the clock last, so no shard is said to be older than it is. */
  List<Notice> take(ClusterClock clock) {
    long[] words =
        IntStream.range(SLOTS, SLOTS + SHARDS_MAX)
            .mapToLong(memory::getVolatile)
            .filter(word -> word != 0)
            .toArray();
    long now = clock.now();
    Map<Long, Long> since = new HashMap<>();
    Map<Integer, List<Long>> byKind = new TreeMap<>();
    for (long word : words) {
      since.put(word, seenSince.getOrDefault(word, now));
      byKind
          .computeIfAbsent((int) (word >>> 32) & KINDS_MAX - 1, unused -> new ArrayList<>())
          .add(word);
    }
    seenSince = since;
    List<Notice> notices = new ArrayList<>();
    byKind.forEach(
        (number, own) -> {
          Kind kind = read(number);
          notices.add(
              new Notice.Shards(
                  kind.name,
                  kind.count,
                  own.stream().mapToInt(Long::intValue).toArray(),
                  own.stream().mapToLong(word -> since.getOrDefault(word, now)).toArray()));
        });
    return notices;
  }

  private Kind read(int number) {
    int at = KINDS + number * (1 + NAME_WORDS);
    ByteBuffer name = ByteBuffer.allocate(NAME_WORDS * Long.BYTES);
    IntStream.rangeClosed(1, NAME_WORDS)
        .forEach(word -> name.putLong(memory.getVolatile(at + word)));
    long head = memory.getVolatile(at);
    return new Kind(new String(name.array(), 0, (int) head, UTF_8), (int) (head >>> 32));
  }
}
