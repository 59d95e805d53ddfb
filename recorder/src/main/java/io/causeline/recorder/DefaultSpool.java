package io.causeline.recorder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.causeline.recorder.base.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The folder of {@code spool=auto}: one for each user and list of monitors. It outlives a boot. */
final class DefaultSpool {
  static final String WORD = "auto";
  static final Path PARENT = Path.of("/var/tmp");

  private DefaultSpool() {}

  /** Makes it. If that fails, it says so and gives null, for the JVM is recorded all the same. */
  static @Nullable Path in(Path parent, List<String> monitors) {
    try {
      // A container's user may have no name, so a new file shows who it is.
      Path own =
          Files.createFile(
              parent.resolve(
                  "causeline-" + ProcessHandle.current().pid() + "-" + System.nanoTime()));
      var user = Files.getOwner(own);
      Files.delete(own);
      String whose = user.getName() + new TreeSet<>(monitors);
      Path folder = parent.resolve("causeline-spool-" + Integer.toHexString(whose.hashCode()));
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      // Anybody can make a folder there first, and would then choose what is shipped.
      if (!Files.getOwner(folder, NOFOLLOW_LINKS).equals(user)) {
        throw new IOException(folder + " is another user's");
      }
      return folder;
    } catch (IOException | UnsupportedOperationException e) {
      Log.warn("this JVM has no spool folder, so name one in the option spool: " + e);
      return null;
    }
  }
}
