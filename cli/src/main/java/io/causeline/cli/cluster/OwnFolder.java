package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a local cluster's folder to its user. It holds the application's data, and the jar that the
 * application loads as its agent.
 */
final class OwnFolder {
  private static final Pattern CLUSTERS_NAMES =
      Pattern.compile(
          "monitor-\\d+|spool|credentials|cluster\\.json|hash\\.key|causeline-agent\\.jar|\\.lock");
  private static final int STICKY = 01000;

  private OwnFolder() {}

  /** Refuses a folder that is another user's, or in which another user has put a cluster's file. */
  static void require(Path dir) throws IOException {
    if (!Files.isDirectory(dir)) {
      return;
    }
    if (ownerOf(dir.toRealPath()) != LocalUser.id() || !LocalUser.trusts(ownerOf(dir))) {
      throw anotherUsers(dir);
    }
    for (Path entry : entries(dir)) {
      if (isClusters(entry) && !LocalUser.trusts(ownerOf(entry))) {
        throw anotherUsers(entry);
      }
    }
  }

  /** Makes the folder if need be, and closes what the cluster keeps in it to other users. */
  static void claim(Path dir) throws IOException {
    require(Files.createDirectories(dir));
    if (((int) Files.getAttribute(dir, "unix:mode") & STICKY) != 0) {
      throw Refusal.badInput(dir + " is shared by all users; name a folder inside it");
    }
    // A folder that also holds the user's own files stays as readable as the user made it.
    withhold(
        dir, entries(dir).stream().allMatch(OwnFolder::isClusters) ? "---rwxrwx" : "----w--w-");
    // Until now, another user may have been able to add a file.
    require(dir);
    // The agent would make its spool with the application's umask.
    Files.createDirectories(dir.resolve("spool"));
    for (Path entry : entries(dir)) {
      if (isClusters(entry)) {
        withhold(entry, "---rwxrwx");
      }
    }
  }

  private static void withhold(Path file, String permissions) throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
    if (mode.removeAll(PosixFilePermissions.fromString(permissions))) {
      Files.setPosixFilePermissions(file, mode);
    }
  }

  private static boolean isClusters(Path entry) {
    return CLUSTERS_NAMES.matcher(entry.getFileName().toString()).matches();
  }

  private static List<Path> entries(Path dir) throws IOException {
    try (Stream<Path> entries = Files.list(dir)) {
      return entries.toList();
    }
  }

  private static long ownerOf(Path file) throws IOException {
    return Integer.toUnsignedLong(
        (int) Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS));
  }

  private static Refusal anotherUsers(Path file) {
    return Refusal.badInput(
        file + " belongs to another user; run the command as that user, or name your own folder");
  }
}
