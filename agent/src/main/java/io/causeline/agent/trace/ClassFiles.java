package io.causeline.agent.trace;

import java.io.IOException;
import java.io.InputStream;

/** Reads the application's class files. */
final class ClassFiles {
  private ClassFiles() {}

  /** Empty if the class has no file, or it cannot be read. */
  static byte[] of(Class<?> type) {
    return of(type.getName().replace('.', '/'), type);
  }

  /** The same for a class that another names. */
  static byte[] of(String internalName, Class<?> user) {
    try (InputStream in = user.getResourceAsStream("/" + internalName + ".class")) {
      return in == null ? new byte[0] : in.readAllBytes();
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }
}
