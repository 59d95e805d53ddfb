package io.causeline.agent.trace;

import java.io.IOException;
import java.io.InputStream;

/** Reads the application's class files. */
final class ClassFiles {
  private ClassFiles() {}

  /** Empty if the class has no file, or it cannot be read. */
  static byte[] of(Class<?> type) {
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream in = type.getResourceAsStream(file)) {
      return in == null ? new byte[0] : in.readAllBytes();
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }
}
