package io.causeline.monitor.checkpoint;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.DiskRoom;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Chains in a folder. One thread uses it. */
public final class DiskChains implements ChainFiles {
  /** The JDK copies each transfer through direct memory of its size, and keeps that. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private final Path folder;

  /** Deletes whatever else is in the folder, such as the checkpoints of another release. */
  public DiskChains(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(it -> !it.toString().endsWith(".chain")).toList()) {
        Files.delete(file);
      }
    }
  }

  @Override
  public byte[] readAll(int partition) throws IOException {
    return Files.exists(path(partition))
        ? read(partition, 0, Math.toIntExact(Files.size(path(partition))))
        : new byte[0];
  }

  @Override
  public byte[] read(int partition, int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    try (FileChannel file = FileChannel.open(path(partition))) {
      for (int at = 0; at < length; ) {
        int count = file.read(transfer(bytes, at), (long) offset + at);
        if (count < 0) {
          throw new EOFException(path(partition) + " is too short");
        }
        at += count;
      }
    }
    return bytes;
  }

  @Override
  public void append(int partition, int offset, byte[] bytes) throws IOException {
    try (FileChannel file = FileChannel.open(path(partition), WRITE)) {
      write(file, offset, bytes);
    }
  }

  @Override
  public void replace(int partition, byte[] bytes) throws IOException {
    Path unfinished = folder.resolve("unfinished");
    try (FileChannel file = FileChannel.open(unfinished, CREATE, TRUNCATE_EXISTING, WRITE)) {
      write(file, 0, bytes);
      file.force(false);
    }
    Files.move(unfinished, path(partition), ATOMIC_MOVE);
  }

  @Override
  public void deleteChain(int partition) throws IOException {
    Files.deleteIfExists(path(partition));
  }

  private void write(FileChannel file, int offset, byte[] bytes) throws IOException {
    if (folder.toFile().getUsableSpace() - bytes.length < DiskRoom.bytesToLeave(folder)) {
      throw new IOException("the rest of the disk is kept for reports");
    }
    for (int at = 0; at < bytes.length; ) {
      at += file.write(transfer(bytes, at), (long) offset + at);
    }
  }

  private static ByteBuffer transfer(byte[] bytes, int at) {
    return ByteBuffer.wrap(bytes, at, Math.min(TRANSFER_BYTES, bytes.length - at));
  }

  private Path path(int partition) {
    return folder.resolve(partition + ".chain");
  }
}
