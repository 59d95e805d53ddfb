package io.causeline.recorder.shipper.spool;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.causeline.recorder.ring.Identity;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a node keeps its ring or its spool. Each of those files names the other's place.
 *
 * @param folderKey the folder's device and inode, since one path is a different folder in each
 *     container; empty if they are unknown
 */
public record Place(String folder, String folderKey, String name) {
  /** The node has no such file. */
  public static final Place NONE = new Place("", "", "");

  public static Place of(Path folder, String name) {
    return new Place(folder.toAbsolutePath().toString(), keyOf(folder), name);
  }

  static Place read(ByteReader in) {
    return new Place(in.text(), in.text(), in.text());
  }

  ByteWriter write(ByteWriter out) {
    return out.text(folder).text(folderKey).text(name);
  }

  /** Looks for the file where it was made, and then in a finder's own folders. */
  public @Nullable Path find(List<Path> own) throws IOException {
    for (Path candidate : candidates(own)) {
      if (Files.isRegularFile(candidate.resolve(name), NOFOLLOW_LINKS)) {
        return candidate.toRealPath().resolve(name);
      }
    }
    return null;
  }

  /** Whether {@link #find} looks in the very folder of the file. That holds within one boot. */
  public boolean isInSight(List<Path> own) {
    return !folderKey.isEmpty()
        && candidates(own).stream().map(Place::keyOf).anyMatch(folderKey::equals);
  }

  private List<Path> candidates(List<Path> own) {
    return folder.isEmpty()
        ? own
        : Stream.concat(Stream.of(Path.of(folder)), own.stream()).toList();
  }

  private static String keyOf(Path folder) {
    try {
      return Objects.toString(
          Files.readAttributes(folder, BasicFileAttributes.class).fileKey(), "");
    } catch (IOException outOfSight) {
      return "";
    }
  }

  /** That of a spool of 0.6.0. */
  public static Place ofUncheckedSpool(Identity node) {
    return new Place("", "", Long.toHexString(node.cluster()) + "-" + node.node() + ".spool");
  }
}
