package io.causeline.wire.gate;

import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A file to which each JVM under {@code gate} adds one byte when it starts an actor system. The
 * gate's monitor cannot know of a JVM that never reaches it.
 */
public final class GateRoll {
  /** The system property that names the file. */
  public static final String PROPERTY = "causeline.roll";

  /** A JVM that cannot write to the file has a thread of this name, which Linux shows the gate. */
  public static final String THREAD = "causeline-roll";

  private static @Nullable FileOutputStream roll;

  private GateRoll() {}

  /** Call it at the agent's start. The open file shows the gate that this JVM has the agent. */
  public static synchronized void open() {
    String file = System.getProperty(PROPERTY);
    try {
      roll = file == null ? null : new FileOutputStream(file, true);
    } catch (IOException e) {
      System.err.println("causeline: the gate may not know of this JVM: " + e.getMessage());
    }
  }

  public static synchronized void sign() {
    if (System.getProperty(PROPERTY) != null && !write()) {
      Thread sign = new Thread(GateRoll::stay, THREAD);
      sign.setDaemon(true);
      sign.start();
    }
  }

  private static boolean write() {
    try {
      if (roll != null) {
        roll.write('+');
      }
      return roll != null;
    } catch (IOException diskIsFull) {
      return false;
    }
  }

  private static void stay() {
    new Semaphore(0).acquireUninterruptibly();
  }
}
