package testapp;

import java.security.Permission;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A security manager that allows everything. It prints each place where the agent needs a
 * permission of the thread that it is on, and so would fail on a thread that has none.
 */
@SuppressWarnings("removal")
public final class Auditor extends SecurityManager {
  private final Set<String> said = ConcurrentHashMap.newKeySet();

  @Override
  public void checkPermission(Permission permission) {
    // Joining text with + or a lambda would need permissions itself.
    StringBuilder places = new StringBuilder();
    for (StackTraceElement call : new Throwable().getStackTrace()) {
      String type = call.getClassName();
      if (type.startsWith("io.causeline.agent.") || type.startsWith("io.causeline.recorder.")) {
        places.append(' ').append(call.getFileName()).append(':').append(call.getLineNumber());
        if ((type.startsWith("io.causeline.agent.hooks.") || type.contains("Hooks$"))
            && !call.getMethodName().startsWith("lambda$")) {
          say(places.insert(0, permission.getName()).insert(0, "NEEDS ").toString());
          return;
        }
      } else if (type.equals("java.security.AccessController")
          || (call.getModuleName() == null && !type.equals(Auditor.class.getName()))) {
        return;
      }
    }
  }

  private void say(String line) {
    if (said.add(line)) {
      System.out.println(line);
    }
  }
}
