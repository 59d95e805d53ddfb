package io.causeline.recorder.shipping;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The id that this machine's kernel drew at its start. */
final class Boot {
  /** Empty if the system does not tell. */
  static final String ID = read();

  private Boot() {}

  static boolean isAnother(String id) {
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
