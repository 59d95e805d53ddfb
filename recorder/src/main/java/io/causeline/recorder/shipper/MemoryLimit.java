package io.causeline.recorder.shipper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tightest limit that Linux's control groups put on this process's memory. The JDK's own figure
 * for what is free counts the page cache as used, and so is near 0 in any container with some age.
 */
public record MemoryLimit(Path group, long bytes) {
  /** Version 1 of control groups gives a huge number for no limit. */
  private static final long NO_LIMIT = 1L << 60;

  private static final List<String> LIMIT_FILES = List.of("memory.max", "memory.limit_in_bytes");

  /** What the kernel cannot take back, as each version names it. */
  private static final List<String> HELD =
      List.of("anon", "shmem", "kernel_stack", "pagetables", "slab_unreclaimable", "sock");

  private static final List<String> HELD_IN_VERSION_1 = List.of("total_rss", "total_shmem");

  /** Returns null if there is no limit. The root is {@code /}, except in tests. */
  public static @Nullable MemoryLimit find(Path root) throws IOException {
    Path memberships = root.resolve("proc/self/cgroup");
    MemoryLimit tightest = null;
    for (String line :
        Files.exists(memberships) ? Files.readAllLines(memberships) : List.<String>of()) {
      String[] parts = line.split(":", 3);
      if (parts[1].isEmpty() || parts[1].equals("memory")) {
        Path mount = root.resolve("sys/fs/cgroup").resolve(parts[1]);
        // In a container the mount is the group itself, and the path below it may not exist.
        Path own = mount.resolve(parts[2].substring(1));
        for (Path at = own; at != null && at.startsWith(mount); at = at.getParent()) {
          long limit = limitOf(at);
          if (limit < (tightest == null ? NO_LIMIT : tightest.bytes)) {
            tightest = new MemoryLimit(at, limit);
          }
        }
      }
    }
    return tightest;
  }

  private static long limitOf(Path group) throws IOException {
    for (String name : LIMIT_FILES) {
      if (Files.isReadable(group.resolve(name))) {
        String text = Files.readAllLines(group.resolve(name)).get(0);
        return text.equals("max") ? NO_LIMIT : Long.parseLong(text);
      }
    }
    return NO_LIMIT;
  }

  /** How much more the group's processes can take before the kernel kills one. */
  public long free() throws IOException {
    List<String> names = Files.exists(group.resolve("memory.max")) ? HELD : HELD_IN_VERSION_1;
    long held = 0;
    for (String line : Files.readAllLines(group.resolve("memory.stat"))) {
      int space = line.indexOf(' ');
      held +=
          names.contains(line.substring(0, space)) ? Long.parseLong(line.substring(space + 1)) : 0;
    }
    return bytes - held;
  }
}
