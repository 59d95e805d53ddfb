package io.causeline.recorder.shipper.recovery;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.shipper.spool.SpoolFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Another JVM's file. Whoever gets its lock knows that all who wrote it have ended. */
public abstract class LeftFile implements Closeable {
  /** What a finder tells later ones, by an empty file beside this one. */
  public enum Mark {
    /** It has shipped what it could, and waits for a finder with more. */
    WAITING,
    /** It has told recovered monitors of this run, which belongs to an earlier history. */
    TOLD
  }

  public final Path path;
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
  public boolean tryLock() throws IOException {
    return channel.tryLock(0, lockedBytes(), false) != null && Files.exists(path);
  }

  long lockedBytes() {
    return Long.MAX_VALUE;
  }

  /** Only for a file that is locked. An earlier mark stays as it is. */
  public void mark(Mark mark) {
    try {
      if (!has(mark)) {
        Files.createFile(pathOf(mark));
      }
    } catch (IOException e) {
      Log.warn("cannot leave a mark for other agents: " + e);
    }
  }

  public boolean has(Mark mark) {
    return Files.exists(pathOf(mark));
  }

  /** Zero if it has no such mark. */
  public Duration ageOf(Mark mark) {
    long madeAt = pathOf(mark).toFile().lastModified();
    return Duration.ofMillis(madeAt == 0 ? 0 : Math.max(0, System.currentTimeMillis() - madeAt));
  }

  private Path pathOf(Mark mark) {
    return path.resolveSibling(path.getFileName() + "." + mark.name().toLowerCase(Locale.ROOT));
  }

  void warnOfAnotherRelease() {
    Log.warn(path + " is of an older release, so its records are left out under a gap");
  }

  public void delete() throws IOException {
    try {
      Files.deleteIfExists(path);
      for (Mark mark : Mark.values()) {
        Files.deleteIfExists(pathOf(mark));
      }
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
