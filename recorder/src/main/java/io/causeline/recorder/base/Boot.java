package io.causeline.recorder.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The id that this machine's kernel drew at its start. */
public final class Boot {
  /** Empty if the system does not tell. */
  public static final String ID = read();

  private Boot() {}

  public static boolean isAnother(String id) {
    return !id.isEmpty() && !ID.isEmpty() && !id.equals(ID);
  }

  private static String read() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
    } catch (IOException notLinux) {
      return "";
    }
  }
}
