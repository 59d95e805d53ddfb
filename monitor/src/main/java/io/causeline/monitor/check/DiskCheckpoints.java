package io.causeline.monitor.check;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Counters.Count;
import io.causeline.wire.Keys;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file for each partition: format, time, cluster, checksum, snapshot. */
public final class DiskCheckpoints implements Checkpoints {
  private static final int FORMAT = 0x434c4301;

  /**
   * Optional checkpoints take at most a tenth of the time, so a slow disk is left to the ledger.
   */
  private static final int REST_PER_WRITE = 9;

  private final Path folder;
  private final Executor writer;
  private final Counters counters;
  private final long[] times = new long[Keys.PARTITIONS];
  private volatile boolean writing;
  private volatile long restsUntil = System.nanoTime();

  /** {@code writer} runs one task at a time, and may drop tasks when it is behind. */
  public DiskCheckpoints(Path folder, Executor writer, Counters counters) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.writer = writer;
    this.counters = counters;
    for (int partition = 0; partition < times.length; partition++) {
      if (Files.exists(path(partition))) {
        try (var in = new DataInputStream(Files.newInputStream(path(partition)))) {
          times[partition] = in.readInt() == FORMAT ? Math.max(0, in.readLong()) : 0;
        } catch (IOException e) {
          counters.warn(Count.DISK_ERRORS, "cannot read " + path(partition) + ": " + e);
        }
      }
    }
  }

  @Override
  public synchronized long[] times() {
    return times.clone();
  }

  @Override
  public byte @Nullable [] load(long cluster, int partition) {
    String problem = "it is damaged, or another cluster's";
    try (var in = new DataInputStream(Files.newInputStream(path(partition)))) {
      if (in.readInt() == FORMAT
          && in.readLong() == times()[partition]
          && in.readLong() == cluster) {
        int checksum = in.readInt();
        byte[] snapshot = in.readAllBytes();
        if (checksum == checksum(snapshot)) {
          return snapshot;
        }
      }
    } catch (IOException e) {
      problem = e.toString();
    }
    counters.warn(Count.DISK_ERRORS, "cannot use " + path(partition) + ": " + problem);
    setTime(partition, 0);
    return null;
  }

  @Override
  public boolean idle() {
    return !writing && System.nanoTime() - restsUntil >= 0;
  }

  @Override
  public void save(long cluster, int partition, long time, byte[] snapshot) {
    writer.execute(
        () -> {
          long began = System.nanoTime();
          writing = true;
          try {
            write(cluster, partition, time, snapshot);
            setTime(partition, time);
          } catch (IOException e) {
            counters.warn(Count.DISK_ERRORS, "cannot save " + path(partition) + ": " + e);
          } finally {
            long now = System.nanoTime();
            restsUntil = now + REST_PER_WRITE * (now - began);
            writing = false;
          }
        });
  }

  private void write(long cluster, int partition, long time, byte[] snapshot) throws IOException {
    Path unfinished = folder.resolve("unfinished");
    try (FileChannel file = FileChannel.open(unfinished, CREATE, TRUNCATE_EXISTING, WRITE)) {
      var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
      out.writeInt(FORMAT);
      out.writeLong(time);
      out.writeLong(cluster);
      out.writeInt(checksum(snapshot));
      out.write(snapshot);
      out.flush();
      file.force(false);
    }
    Files.move(unfinished, path(partition), ATOMIC_MOVE);
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  private synchronized void setTime(int partition, long time) {
    times[partition] = time;
  }

  private Path path(int partition) {
    return folder.resolve(partition + ".snapshot");
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
