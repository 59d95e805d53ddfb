package io.causeline.recorder.shipping;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Another JVM's file. Whoever gets its lock knows that all who wrote it have ended. */
abstract class LeftFile implements Closeable {
  final Path path;
  final FileChannel channel;

  LeftFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Null if this process has it open already, or may not open it. */
  static <T extends LeftFile> @Nullable T open(Path path, BiFunction<Path, FileChannel, T> as)
      throws IOException {
    if (!SpoolFile.OPEN.add(path)) {
      return null;
    }
    T file = null;
    try {
      file = as.apply(path, FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS));
      return file;
    } catch (NoSuchFileException | AccessDeniedException notOurs) {
      return null;
    } finally {
      if (file == null) {
        SpoolFile.OPEN.remove(path);
      }
    }
  }

  /** False too if whoever had the lock has removed the file. */
  boolean tryLock() throws IOException {
    return channel.tryLock(0, lockedBytes(), false) != null && Files.exists(path);
  }

  long lockedBytes() {
    return Long.MAX_VALUE;
  }

  void delete() throws IOException {
    try {
      Files.deleteIfExists(path);
    } finally {
      close();
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      SpoolFile.OPEN.remove(path);
    }
  }
}
