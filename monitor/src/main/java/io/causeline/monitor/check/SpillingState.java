package io.causeline.monitor.check;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.engine.host.StateMemory;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The engine's state: in memory up to a limit, and beyond it in a mapped scratch file, so that the
 * system pages out what is not in use. Busy state must stay out of the file, since the system
 * writes a changed page out again and again when memory is short.
 */
public final class SpillingState implements StateMemory, AutoCloseable {
  private static final int REGION_BYTES = 8 << 20;

  private final FileChannel file;
  private final long memoryRegions;
  private final long diskBytes;
  private final Counters counters;
  private final List<LongBuffer> regions = new ArrayList<>();
  private int region;
  private int used;

  public SpillingState(Path path, long memoryBytes, long diskBytes, Counters counters)
      throws IOException {
    file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
    memoryRegions = memoryBytes / REGION_BYTES;
    this.diskBytes = diskBytes;
    this.counters = counters;
  }

  @Override
  public synchronized @Nullable LongBuffer allocate(int longs) {
    if (used + longs > REGION_BYTES / Long.BYTES) {
      region++;
      used = 0;
    }
    if (region == regions.size() && !grow()) {
      return null;
    }
    used += longs;
    return regions.get(region).slice(used - longs, longs);
  }

  /** Takes memory for so many bytes now, as far as its limit allows. */
  public synchronized void reserve(long bytes) {
    while (regions.size() < Math.min(memoryRegions, bytes / REGION_BYTES)) {
      grow();
    }
  }

  /** Takes everything back, for a new engine. */
  public synchronized SpillingState emptied() {
    region = 0;
    used = 0;
    return this;
  }

  /**
   * Frees its disk now, which a closed file keeps until its mappings are collected. Nothing that it
   * has given out may be touched again.
   */
  public synchronized void release() throws IOException {
    if (file.isOpen()) {
      file.truncate(0);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean add(ByteBuffer region) {
    return regions.add(region.order(ByteOrder.nativeOrder()).asLongBuffer());
  }

  private boolean grow() {
    if (regions.size() < memoryRegions) {
      return add(ByteBuffer.allocateDirect(REGION_BYTES));
    }
    long start = (regions.size() - memoryRegions) * REGION_BYTES;
    if (start + REGION_BYTES > diskBytes) {
      return false;
    }
    try {
      // Written out first: on a full disk, touching a page that has no block kills the process.
      ByteBuffer zeros = ByteBuffer.allocate(64 << 10);
      for (long at = start; at < start + REGION_BYTES; ) {
        at += file.write(zeros.clear(), at);
      }
      return add(file.map(FileChannel.MapMode.READ_WRITE, start, REGION_BYTES));
    } catch (IOException e) {
      counters.warn(Count.DISK_ERRORS, "cannot grow the file of open matches: " + e);
      return false;
    }
  }
}
