package io.causeline.monitor.sim;

import io.causeline.ledger.View;
import io.causeline.monitor.check.Checkpoints;
import io.causeline.monitor.log.SegmentFiles;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A monitor's disk, in memory. It can fill up, and lose what was not synced. */
public final class SimDisk implements SegmentFiles, Checkpoints {
  private final Map<Long, byte[]> segments = new TreeMap<>();
  private final long[] times = new long[Keys.PARTITIONS];
  private final Map<Integer, byte[]> snapshots = new TreeMap<>();
  private boolean full;

  /** The ledger as of its last sync here. */
  @Nullable View ledger;

  public void setFull(boolean isFull) {
    full = isFull;
  }

  /** Cuts each of the last segments short, as a power loss may. */
  void losePower(Dice dice) {
    List<Long> ids = list();
    for (long id : ids.subList(Math.max(0, ids.size() - 2), ids.size())) {
      segments.computeIfPresent(
          id, (unused, bytes) -> Arrays.copyOf(bytes, dice.below(bytes.length + 1)));
    }
  }

  @Override
  public List<Long> list() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public void write(long segment, int offset, ByteBuffer bytes) throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
    byte[] content =
        Arrays.copyOf(segments.getOrDefault(segment, new byte[0]), offset + bytes.remaining());
    bytes.get(content, offset, bytes.remaining());
    segments.put(segment, content);
  }

  @Override
  public void read(long segment, int offset, ByteBuffer into) {
    byte[] content = segments.getOrDefault(segment, new byte[0]);
    if (offset < content.length) {
      into.put(content, offset, Math.min(into.remaining(), content.length - offset));
    }
  }

  @Override
  public void delete(long segment) {
    segments.remove(segment);
  }

  @Override
  public long[] times() {
    return times.clone();
  }

  @Override
  public byte @Nullable [] load(long cluster, int partition) {
    return snapshots.get(partition);
  }

  @Override
  public boolean idle() {
    return true;
  }

  @Override
  public void save(long cluster, int partition, long time, byte[] snapshot) {
    if (!full) {
      times[partition] = time;
      snapshots.put(partition, snapshot);
    }
  }
}
