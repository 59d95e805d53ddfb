package io.causeline.wire;

import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * A file to which each JVM under {@code gate} adds one byte when it starts an actor system. The
 * gate's monitor cannot know of a JVM that never reaches it.
 */
public final class GateRoll {
  /** The system property that names the file. */
  public static final String PROPERTY = "causeline.roll";

  /** A JVM that cannot write to the file has a thread of this name, which Linux shows the gate. */
  public static final String THREAD = "causeline-roll";

  private GateRoll() {}

  public static void sign() {
    String file = System.getProperty(PROPERTY);
    if (file != null) {
      try (FileOutputStream roll = new FileOutputStream(file, true)) {
        roll.write('+');
      } catch (IOException e) {
        System.err.println("causeline: the gate may not know of this JVM: " + e.getMessage());
        Thread sign = new Thread(GateRoll::stay, THREAD);
        sign.setDaemon(true);
        sign.start();
      }
    }
  }

  private static void stay() {
    new Semaphore(0).acquireUninterruptibly();
  }
}
