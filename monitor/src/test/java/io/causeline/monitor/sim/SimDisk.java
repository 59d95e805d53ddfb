package io.causeline.monitor.sim;

import io.causeline.engine.archive.MemoryFiles;
import io.causeline.monitor.checkpoint.ChainFiles;
import io.causeline.monitor.runaway.WarningStore;
import io.causeline.monitor.store.SegmentFiles;
import io.causeline.wire.Pages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A monitor's disk, in memory. It can fill up, and lose what was not synced. */
public final class SimDisk implements SegmentFiles, ChainFiles, WarningStore {
  private final Map<Long, byte[]> segments = new TreeMap<>();
  private final Map<Integer, byte[]> chains = new TreeMap<>();
  private final Map<Integer, Integer> syncedLengths = new TreeMap<>();
  private boolean full;

  /** As a disk with room for a few batches, and none for a checkpoint. */
  public boolean refusesChains;

  /** The log then keeps no silence beyond its age. */
  public boolean isShort = true;

  private byte[] warnings = new byte[0];
  public final MemoryFiles archive = new MemoryFiles();

  @Override
  public byte[] load() {
    return warnings;
  }

  @Override
  public void save(byte[] bytes) {
    warnings = full ? warnings : bytes;
  }

  public void setFull(boolean isFull) {
    full = isFull;
  }

  /**
   * Cuts the last segments short, and each chain as far as it is not synced, as a power loss may.
   */
  public void losePower(Dice dice) {
    chains.replaceAll(
        (partition, bytes) -> {
          int synced = syncedLengths.getOrDefault(partition, 0);
          return Arrays.copyOf(bytes, synced + dice.below(bytes.length - synced + 1));
        });
    List<Long> ids = list();
    for (long id : ids.subList(Math.max(0, ids.size() - 2), ids.size())) {
      segments.computeIfPresent(
          id, (unused, bytes) -> Arrays.copyOf(bytes, dice.below(bytes.length + 1)));
    }
  }

  /** Returns a power loss that takes the whole log, and the checkpoints from now on. */
  public Runnable stopSyncing() {
    Map<Integer, byte[]> synced = Map.copyOf(chains);
    return () -> {
      segments.clear();
      chains.clear();
      chains.putAll(synced);
    };
  }

  @Override
  public List<Long> list() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public boolean hasRoomToSpare() {
    return !full && !isShort;
  }

  @Override
  public long bytesForBacklog() {
    return full ? 0 : 1L << 40;
  }

  @Override
  public void write(long segment, int offset, ByteBuffer bytes) throws IOException {
    requireRoom(false);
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
  public void cache(Caching when) {}

  @Override
  public Pages readAll(int partition) {
    return Pages.copyOf(chain(partition));
  }

  private byte[] chain(int partition) {
    return chains.getOrDefault(partition, new byte[0]);
  }

  @Override
  public byte[] read(int partition, int offset, int length) {
    return Arrays.copyOfRange(chain(partition), offset, offset + length);
  }

  @Override
  public void append(int partition, int offset, Pages pages) throws IOException {
    byte[] bytes = pages.toArray();
    requireRoom(refusesChains);
    byte[] content = Arrays.copyOf(chain(partition), offset + bytes.length);
    System.arraycopy(bytes, 0, content, offset, bytes.length);
    chains.put(partition, content);
  }

  @Override
  public void replace(int partition, Pages bytes) throws IOException {
    requireRoom(refusesChains);
    chains.put(partition, bytes.toArray());
    syncedLengths.put(partition, bytes.length());
  }

  @Override
  public void deleteChain(int partition) {
    chains.remove(partition);
  }

  private void requireRoom(boolean tooLarge) throws IOException {
    if (full || tooLarge) {
      throw new IOException("No space left on device");
    }
  }
}
