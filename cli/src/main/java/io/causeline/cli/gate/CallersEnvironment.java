package io.causeline.cli.gate;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/**
 * The environment in which {@code gate} was called. The launcher saves it, since each shell drops
 * or rewrites some variables, and the launcher changes others for the gate's own JVM.
 */
final class CallersEnvironment {
  /** It names a file that has the environment in Base64. */
  private static final String SAVED = "CAUSELINE_CALLER";

  private CallersEnvironment() {}

  static void restore(Map<String, String> environment) throws IOException {
    String saved = environment.get(SAVED);
    if (saved == null) {
      return;
    }
    Map<String, String> callers = new HashMap<>();
    for (String entry : unpack(saved).split("\0", -1)) {
      int equals = entry.indexOf('=');
      if (equals > 0) {
        callers.putIfAbsent(entry.substring(0, equals), entry.substring(equals + 1));
      }
    }
    environment.keySet().retainAll(callers.keySet());
    // A value that is left alone keeps its bytes, even if they are not text.
    callers.entrySet().removeAll(new HashMap<>(environment).entrySet());
    environment.putAll(callers);
  }

  private static String unpack(String saved) throws IOException {
    byte[] bytes = Base64.getMimeDecoder().decode(Files.readAllBytes(Path.of(saved)));
    return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
  }
}
