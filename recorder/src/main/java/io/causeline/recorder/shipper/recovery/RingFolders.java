package io.causeline.recorder.shipper.recovery;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.shipper.spool.Place;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.recorder.shipper.spool.SpoolFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a sender looks for the {@link SegmentFile}s of other JVMs.
 *
 * @param owner only this user's files count, since anybody can write to such a folder; null for all
 * @param own the sender's own file, if it has one
 */
public record RingFolders(List<Path> folders, @Nullable UserPrincipal owner, @Nullable Path own) {
  /** For a sender in an application's JVM, which must not map the files of others. */
  public static final RingFolders NONE = new RingFolders(List.of(), null, null);

  /** Prefers the spool folder if that is in memory, since it is sure to outlive the container. */
  public static SegmentFile createFile(RecorderConfig config) throws IOException {
    Path spool = config.spoolFolder();
    try {
      if (spool != null && SegmentFile.isInMemory(SpoolFile.makeFolder(spool))) {
        return SegmentFile.create(spool, config.ringRecords(), own -> beside(own).removeBlank());
      }
    } catch (IOException e) {
      Log.warn("cannot keep the shared memory in " + spool + ": " + e);
    }
    return SegmentFile.create(
        SegmentFile.defaultFolder(), config.ringRecords(), own -> beside(own).makeRoom(spool));
  }

  /** For an agent whose own file this is. */
  public static RingFolders beside(Path own) throws IOException {
    Path real = own.toRealPath();
    return new RingFolders(List.of(real.getParent()), Files.getOwner(own), real);
  }

  RingFolders and(Path folder) {
    return new RingFolders(Stream.concat(folders.stream(), Stream.of(folder)).toList(), owner, own);
  }

  public Place ownPlace() {
    return own == null ? Place.NONE : Place.of(folders.get(0), own.getFileName().toString());
  }

  List<Path> files() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path folder : folders) {
      found.addAll(list(folder, SegmentFile.NAMES));
    }
    return found.stream().distinct().filter(this::counts).toList();
  }

  /** The plain files with such names, by their real paths. A folder out of reach has none. */
  public static List<Path> list(Path folder, String names) throws IOException {
    List<Path> found = new ArrayList<>();
    if (Files.isDirectory(folder) && Files.isReadable(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder.toRealPath(), names)) {
        files.forEach(found::add);
      }
    }
    found.removeIf(path -> !Files.isRegularFile(path, NOFOLLOW_LINKS));
    return found;
  }

  private boolean counts(Path path) {
    // A file that is still empty may be about to be locked.
    return path.toFile().length() > 0 && (owner == null || isOwners(path));
  }

  /**
   * Whether a note in shared memory counts, which a spool folder had no room for. A finder that
   * serves all users takes it from its own, and from whoever could have put it in that folder.
   */
  public boolean trusts(Path note, Path spoolFolder) {
    if (owner != null) {
      return isOwners(note);
    }
    try {
      UserPrincipal author = Files.getOwner(note, NOFOLLOW_LINKS);
      PosixFileAttributes folder = Files.readAttributes(spoolFolder, PosixFileAttributes.class);
      return folder.permissions().contains(PosixFilePermission.OTHERS_WRITE)
          || author.equals(folder.owner())
          || author.equals(Files.getOwner(Path.of("/proc/self")));
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }

  private boolean isOwners(Path path) {
    try {
      return Files.getOwner(path, NOFOLLOW_LINKS).equals(owner);
    } catch (IOException removedMeanwhile) {
      return false;
    }
  }

  /** Removes the files of killed JVMs that never joined. Returns whether there was one. */
  public boolean removeBlank() throws IOException {
    boolean removed = false;
    for (Path path : files()) {
      try (LeftRing ring = LeftRing.open(path)) {
        if (ring != null && ring.tryLock() && ring.isBlank()) {
          ring.delete();
          removed = true;
        }
      }
    }
    return removed;
  }

  /**
   * For a JVM whose own file does not fit. It moves one killed JVM's file to the spool folder, and
   * failing that removes it. Returns false if there is none.
   */
  public boolean makeRoom(@Nullable Path spoolFolder) throws IOException {
    if (removeBlank()) {
      return true;
    }
    for (Path path : files()) {
      try (LeftRing ring = LeftRing.open(path)) {
        if (ring != null && ring.tryLock()) {
          if (spoolFolder == null || !move(ring, spoolFolder)) {
            ring.deleteUnshipped("this JVM's own file has no room beside it");
          }
          return true;
        }
      }
    }
    return false;
  }

  private static boolean move(LeftRing ring, Path folder) {
    try {
      if (Files.getFileStore(folder).equals(Files.getFileStore(ring.path))) {
        return false;
      }
      ring.moveTo(folder);
      return true;
    } catch (IOException e) {
      Log.warn("cannot move " + ring.path + " to " + folder + ": " + e);
      return false;
    }
  }
}
