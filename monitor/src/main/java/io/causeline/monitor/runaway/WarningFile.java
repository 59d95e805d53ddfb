package io.causeline.monitor.runaway;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.monitor.peer.Counters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Keeps the warnings in one file. If it is lost, the other monitors tell them again. */
public final class WarningFile implements WarningStore {
  private final Path file;
  private final Executor writer;
  private final Counters counters;
  private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();

  /** {@code writer} must be one thread. */
  public WarningFile(Path file, Executor writer, Counters counters) {
    this.file = file;
    this.writer = writer;
    this.counters = counters;
  }

  @Override
  public byte[] load() {
    try {
      return Files.readAllBytes(file);
    } catch (IOException none) {
      return new byte[0];
    }
  }

  @Override
  public void save(byte[] warnings) {
    if (unwritten.getAndSet(warnings) == null) {
      writer.execute(this::write);
    }
  }

  private void write() {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(draft, unwritten.getAndSet(null), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(draft, file, ATOMIC_MOVE);
    } catch (IOException e) {
      counters.warn(Counters.Count.DISK_ERRORS, "cannot write " + file + ": " + e);
    }
  }
}
