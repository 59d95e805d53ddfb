package io.causeline.ledger.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.Format;
import io.causeline.ledger.LedgerSizes;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Voter;
import io.causeline.wire.Release;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's files.
 *
 * <pre>
 * format-N          the stored format's version; it holds the release that first wrote it
 * spare             given up when the disk is full
 * promised-N        the highest generation accepted
 * applied           how far this disk has reached; see {@link AppliedMark}
 * paired            says that a copy of that mark was kept beside this folder
 * set-back          says that this folder is older than its disk, until the monitor has caught up
 * store-N/          the database; the highest N counts, and appears whole or not at all
 * damaged/          a store that failed its checks, kept until the monitor has caught up
 * replaced-N/       a ledger's folder with what a forced recovery gave up of generation N
 * unmerged-N-I-M/   the same as a store that reaches index I, until it is handed in after recovery M
 * compared-M        says that the store has nothing more to hand in after recovery M
 * logs/LIFE/GROUP/  one instance's Raft log, kept until a later instance has caught up
 * scratch/          copies on their way in or out
 * </pre>
 */
public final class DataFolder implements AutoCloseable {

  private static final String PAIRED = "paired";
  private static final String COMPARED = "compared-";
  private static final String SET_BACK = "set-back";

  /** The least mark outside of a disk that has a store. Any other store was put there. */
  private static final Position SOME_STORE = new Position(0, 0, 0);

  private final Path dir;
  private final FileChannel lock;
  private final AppliedMark applied;
  private volatile @Nullable AppliedMark outside;

  /** Meanwhile the mark outside stays empty, so that the next folder that is put here shows too. */
  private volatile boolean setBack;

  public DataFolder(Path dir) throws IOException {
    this(dir, LedgerSizes.DEFAULT);
  }

  public DataFolder(Path dir, LedgerSizes limits) throws IOException {
    this.dir = Files.createDirectories(dir).toRealPath();
    long format = highest("format-");
    if (format > Format.CURRENT) {
      String release = Files.readString(dir.resolve("format-" + format)).strip();
      throw new IOException(new Format.TooNew(dir.toString(), format, release).getMessage());
    }
    String mark = "format-" + Format.CURRENT;
    lock = FileChannel.open(dir.resolve(mark), CREATE, WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another monitor is using " + dir);
    }
    FileUtils.deleteFully(dir.resolve("scratch"));
    DiskRoom.makeRoomToStart(this.dir, limits);
    DiskRoom.awaitRoomToStart(this.dir);
    if (lock.size() == 0) {
      lock.write(UTF_8.encode(Release.NAME));
    }
    deleteAllBut(dir, "format-", mark);
    Files.createDirectories(dir.resolve("scratch"));
    Files.createDirectories(dir.resolve("logs"));
    NativeLibraries.loadFrom(this.dir.resolve("scratch"));
    applied = new AppliedMark(dir.resolve("applied"), true);
    sync(this.dir);
    sync(this.dir.resolve(".."));
  }

  /**
   * Keeps a copy of the mark in a file that a backup of this folder does not hold. If that copy is
   * gone, knows of no store or reaches further, the folder was put back, and may lack what its
   * monitor acknowledged.
   */
  public void pairWith(Path file) throws IOException {
    if (outside != null) {
      return;
    }
    if (!Files.exists(store())) {
      Files.write(file, new byte[0]);
    } else if (Files.exists(file) ? isSetBack(file) : Files.exists(dir.resolve(PAIRED))) {
      Files.write(dir.resolve(SET_BACK), new byte[0]);
      sync(dir);
      Files.write(file, new byte[0]);
    }
    setBack = Files.exists(dir.resolve(SET_BACK));
    AppliedMark copy = new AppliedMark(file, false);
    copy.sync();
    outside = copy;
    if (Files.exists(store())) {
      noteStoreOutside();
    }
    sync(file.resolveSibling("."));
    expectMarkOutside(dir);
  }

  public static void expectMarkOutside(Path dir) throws IOException {
    if (Files.isDirectory(dir)) {
      Files.write(dir.resolve(PAIRED), new byte[0]);
      sync(dir);
    }
  }

  public Position marked() {
    return applied.position();
  }

  /** Notes that the store and the logs are synced up to here. */
  public void mark(Position reached) {
    applied.advanceTo(reached);
    AppliedMark copy = outside;
    if (copy != null && !setBack) {
      copy.advanceTo(reached);
    }
  }

  public long promised() throws IOException {
    return highest("promised-");
  }

  public void promise(long generation) throws IOException {
    if (generation > promised()) {
      Files.createFile(dir.resolve("promised-" + generation));
      sync(dir);
      deleteAllBut(dir, "promised-", "promised-" + generation);
    }
  }

  /** The current store's folder, which may not exist. */
  public Path store() throws IOException {
    return dir.resolve("store-" + highest("store-"));
  }

  /** Makes a closed and synced store in the scratch folder the current one. */
  public Path promote(Path copy) throws IOException {
    noteStoreOutside();
    Path store = Files.move(copy, dir.resolve("store-" + (highest("store-") + 1)), ATOMIC_MOVE);
    sync(dir);
    forgetHarm();
    return store;
  }

  public void deleteOlderStores() throws IOException {
    deleteAllBut(dir, "store-", store().getFileName().toString());
  }

  public void setStoreAside() throws IOException {
    deleteOlderStores();
    FileUtils.deleteFully(dir.resolve("damaged"));
    Files.move(store(), dir.resolve("damaged"), ATOMIC_MOVE);
    sync(dir);
  }

  /** Gives up the files of a store that was set aside. The folder still counts as damaged. */
  public void emptyDamaged() throws IOException {
    Path damaged = dir.resolve("damaged");
    if (Files.exists(damaged)) {
      deleteAllBut(damaged, "", "");
    }
  }

  /**
   * Keeps a copy of the store, with its group's logs, as a backup. Gives its place, or null if the
   * disk has no room for it.
   */
  public @Nullable Path keepAside(Path copy, UUID group) throws IOException {
    Path kept = dir.resolve("replaced-" + group.getLeastSignificantBits());
    Path draft = Files.createDirectories(scratch());
    try {
      Files.move(copy, draft.resolve("store-1"));
      if (Files.exists(kept)) {
        return kept;
      }
      // The next store may share its files at first, and come to need as much room again.
      long needed = DiskRoom.bytesToLeave(dir) + bytesIn(draft.resolve("store-1"));
      if (dir.toFile().getUsableSpace() < needed) {
        return null;
      }
      Files.writeString(draft.resolve("format-" + Format.CURRENT), Release.NAME);
      expectMarkOutside(draft);
      for (Path log : logsOf(group)) {
        Path segments = Files.createDirectories(draft.resolve(dir.relativize(log)));
        for (Path file : list(log)) {
          Files.copy(file, segments.resolve(file.getFileName()));
        }
      }
      syncAll(draft);
      Files.move(draft, kept, ATOMIC_MOVE);
      sync(dir);
      return kept;
    } finally {
      FileUtils.deleteFully(draft);
    }
  }

  /** Gives something synced in the scratch folder its lasting name, unless that is taken. */
  public void keep(Path draft, String name) throws IOException {
    if (!Files.exists(dir.resolve(name))) {
      Files.move(draft, dir.resolve(name), ATOMIC_MOVE);
      sync(dir);
    }
  }

  /** Deletes a file or a folder whole, or not at all. */
  public void delete(Path kept) throws IOException {
    Path doomed = Files.move(kept, scratch(), ATOMIC_MOVE);
    sync(dir);
    FileUtils.deleteFully(doomed);
  }

  public boolean isComparedWith(long recovery) {
    return Files.exists(dir.resolve(COMPARED + recovery));
  }

  /** Call it before the store or a log may grow. */
  public void forgetComparisons() throws IOException {
    deleteAllBut(dir, COMPARED, "");
    sync(dir);
  }

  public void noteComparedWith(long recovery) throws IOException {
    Files.write(dir.resolve(COMPARED + recovery), new byte[0]);
    sync(dir);
  }

  /** Whether it has lost its store or was set back, and has not caught up since. */
  public boolean damaged() {
    return Files.exists(dir.resolve("damaged")) || Files.exists(dir.resolve(SET_BACK));
  }

  public Path logOf(Voter instance) {
    return dir.resolve("logs").resolve(instance.instanceId());
  }

  /** Makes the folders that Ratis has created for a log survive a power loss. */
  public void syncLogOf(Voter instance, UUID group) throws IOException {
    Path at = segments(logOf(instance), group);
    for (; !at.equals(dir); at = at.resolve("..").normalize()) {
      sync(at);
    }
  }

  /** The segment folders that any instance has kept for a group. */
  public List<Path> logsOf(UUID group) throws IOException {
    return list(dir.resolve("logs")).stream()
        .map(log -> segments(log, group))
        .filter(Files::isDirectory)
        .toList();
  }

  /** Deletes what only mattered until this instance had caught up. */
  public void forgetAllBut(Voter instance) throws IOException {
    deleteAllBut(dir.resolve("logs"), "", instance.instanceId());
    forgetHarm();
  }

  /** A path that does not exist yet. */
  public Path scratch() {
    return dir.resolve("scratch").resolve(UUID.randomUUID().toString());
  }

  @Override
  public void close() throws IOException {
    AppliedMark copy = outside;
    try (lock;
        copy) {
      applied.close();
    }
  }

  public static List<Path> list(Path dir) throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.toList();
    }
  }

  public static long bytesIn(Path folder) throws IOException {
    return list(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  public static void syncAll(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.toList()) {
        sync(path);
      }
    }
  }

  private boolean isSetBack(Path markOutside) throws IOException {
    try (AppliedMark other = new AppliedMark(markOutside, false)) {
      return other.position().equals(Position.NONE)
          || (!other.position().equals(SOME_STORE) && marked().compareTo(other.position()) < 0);
    }
  }

  private void noteStoreOutside() throws IOException {
    AppliedMark copy = outside;
    if (copy != null && !setBack) {
      copy.advanceTo(SOME_STORE);
      copy.advanceTo(marked());
      copy.sync();
    }
  }

  private void forgetHarm() throws IOException {
    if (damaged()) {
      setBack = false;
      noteStoreOutside();
      FileUtils.deleteFully(dir.resolve("damaged"));
      Files.deleteIfExists(dir.resolve(SET_BACK));
      sync(dir);
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static Path segments(Path log, UUID group) {
    return log.resolve(group.toString()).resolve("current");
  }

  private long highest(String prefix) throws IOException {
    return list(dir).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.matches(prefix + "[0-9]{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
        .max()
        .orElse(0);
  }

  private static void deleteAllBut(Path dir, String prefix, String kept) throws IOException {
    for (Path file : list(dir)) {
      String name = file.getFileName().toString();
      if (name.startsWith(prefix) && !name.equals(kept)) {
        FileUtils.deleteFully(file);
      }
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
