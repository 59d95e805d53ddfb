package io.causeline.recorder.shipping;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.causeline.recorder.ring.SegmentFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a sender looks for the {@link SegmentFile}s of other JVMs.
 *
 * @param owner only this user's files count, since anybody can write to such a folder; null for all
 */
public record RingFolders(List<Path> folders, @Nullable UserPrincipal owner) {
  public static final RingFolders NONE = new RingFolders(List.of(), null);

  /** For an agent's process, whose own file this is. */
  public static RingFolders beside(Path own) throws IOException {
    return new RingFolders(List.of(own.toAbsolutePath().getParent()), Files.getOwner(own));
  }

  List<Path> files() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path folder : folders) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(folder.toRealPath(), SegmentFile.NAMES)) {
        files.forEach(found::add);
      }
    }
    found.removeIf(path -> !counts(path));
    return found;
  }

  private boolean counts(Path path) {
    try {
      // A file that is still empty may be about to be locked.
      return Files.isRegularFile(path, NOFOLLOW_LINKS)
          && Files.size(path) > 0
          && (owner == null || owner.equals(Files.getOwner(path, NOFOLLOW_LINKS)));
    } catch (IOException removedMeanwhile) {
      return false;
    }
  }

  /**
   * Removes the files of killed JVMs that hold no node. Others go too while a folder has less room
   * than this, or JVMs that are killed again and again would leave none for the next.
   */
  public void makeRoom(long bytes) throws IOException {
    for (Path path : files()) {
      LeftRing ring = LeftRing.open(path);
      if (ring == null) {
        continue;
      }
      if (ring.tryLock() && (ring.node() == null || path.toFile().getUsableSpace() < bytes)) {
        ring.delete();
      } else {
        ring.close();
      }
    }
  }
}
