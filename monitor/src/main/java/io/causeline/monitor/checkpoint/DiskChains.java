package io.causeline.monitor.checkpoint;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.DiskRoom;
import io.causeline.wire.Pages;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
  public Pages readAll(int partition) throws IOException {
    List<byte[]> pages = new ArrayList<>();
    if (Files.exists(path(partition))) {
      try (InputStream in = Files.newInputStream(path(partition))) {
        do {
          pages.add(in.readNBytes(Pages.PAGE_BYTES));
        } while (pages.get(pages.size() - 1).length == Pages.PAGE_BYTES);
      }
    }
    return new Pages(pages);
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
  public void append(int partition, int offset, Pages bytes) throws IOException {
    try (FileChannel file = FileChannel.open(path(partition), WRITE)) {
      write(file, offset, bytes);
    }
  }

  @Override
  public void replace(int partition, Pages bytes) throws IOException {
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

  private void write(FileChannel file, int offset, Pages bytes) throws IOException {
    if (folder.toFile().getUsableSpace() - bytes.length() < DiskRoom.bytesToLeave(folder)) {
      throw new IOException("the rest of the disk is kept for reports");
    }
    file.position(offset);
    for (byte[] page : bytes.arrays()) {
      for (int at = 0; at < page.length; ) {
        at += file.write(transfer(page, at));
      }
    }
  }

  private static ByteBuffer transfer(byte[] bytes, int at) {
    return ByteBuffer.wrap(bytes, at, Math.min(TRANSFER_BYTES, bytes.length - at));
  }

  private Path path(int partition) {
    return folder.resolve(partition + ".chain");
  }
}
