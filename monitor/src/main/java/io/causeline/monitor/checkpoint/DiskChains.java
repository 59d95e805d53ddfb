package io.causeline.monitor.checkpoint;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.disk.DiskRoom;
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

/**
 * Chains in a folder. One thread uses it.
 *
 * <p>A new chain is written over the file that was replaced last, since pages that are new to the
 * file cache cost several times as much. So a file may go on with old bytes after its chain's end.
 * See journal/decisions/file-cache.md.
 */
public final class DiskChains implements ChainFiles {
  /** The JDK copies each transfer through direct memory of its size, and keeps that. */
  private static final int TRANSFER_BYTES = 1 << 20;

  private static final String SUFFIX = ".chain";

  /** A whole new chain that is about to get its name. */
  private static final String NEXT = ".next";

  /** A chain grows to about this many times its first link. */
  private static final int GROWTH = 3;

  private final Path folder;

  /** Deletes whatever else is in the folder, such as the checkpoints of another release. */
  public DiskChains(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.endsWith(NEXT)) {
          Files.move(file, folder.resolve(name.replace(NEXT, SUFFIX)), ATOMIC_MOVE);
        } else if (!name.endsWith(SUFFIX)) {
          Files.delete(file);
        }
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
    Path spare = folder.resolve("spare");
    try (FileChannel file = FileChannel.open(spare, CREATE, WRITE)) {
      file.truncate((long) GROWTH * bytes.length());
      write(file, 0, bytes);
      file.force(false);
    }
    Path chain = path(partition);
    if (chain.toFile().length() < TRANSFER_BYTES) {
      Files.move(spare, chain, ATOMIC_MOVE);
      return;
    }
    Path next = Files.move(spare, folder.resolve(partition + NEXT), ATOMIC_MOVE);
    Files.move(chain, spare, ATOMIC_MOVE);
    Files.move(next, chain, ATOMIC_MOVE);
    // After a power loss, the old name must not lead to a file that holds another partition by
    // then.
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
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
    if (file.position() < file.size()) {
      // A length of 0 ends the chain, whatever the old bytes are.
      file.write(ByteBuffer.allocate(Integer.BYTES));
    }
  }

  private static ByteBuffer transfer(byte[] bytes, int at) {
    return ByteBuffer.wrap(bytes, at, Math.min(TRANSFER_BYTES, bytes.length - at));
  }

  private Path path(int partition) {
    return folder.resolve(partition + SUFFIX);
  }
}
