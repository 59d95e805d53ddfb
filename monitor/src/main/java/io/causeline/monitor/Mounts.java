package io.causeline.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Tells an empty data folder from one whose volume is not mounted yet, where the system knows. */
final class Mounts {
  static final Mounts OF_THIS_MACHINE = new Mounts(Path.of("/etc/fstab"), Path.of("/proc/mounts"));

  private final Path wanted;
  private final Path present;

  /** Both files are in the form of fstab(5). */
  Mounts(Path wanted, Path present) {
    this.wanted = wanted;
    this.present = present;
  }

  /** Monitors that all took such folders for empty would found a second cluster. */
  void requireMounted(Path folder) throws IOException {
    if (!Files.isReadable(wanted) || !Files.isReadable(present)) {
      return;
    }
    List<String> mounted = mountPoints(present);
    String real = withoutLinks(folder.toAbsolutePath()) + "/";
    for (String point : mountPoints(wanted)) {
      // A changed root has no mount of its own.
      if (!point.equals("/") && real.startsWith(point) && !mounted.contains(point)) {
        throw new IOException(
            "%s has no data, and %s is not mounted. Mount it, or take it out of %s"
                .formatted(folder, point, wanted));
      }
    }
  }

  /** Each ends with a slash. */
  private static List<String> mountPoints(Path table) throws IOException {
    List<String> points = new ArrayList<>();
    for (String line : new String(Files.readAllBytes(table), UTF_8).lines().toList()) {
      String[] fields = line.strip().split("\\s+", -1);
      if (fields.length > 1 && !fields[0].startsWith("#")) {
        points.add(fields[1].replace("\\040", " ").replaceFirst("/*$", "/"));
      }
    }
    return points;
  }

  private static Path withoutLinks(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? path.toRealPath()
        : withoutLinks(parent).resolve(parent.relativize(path));
  }
}
