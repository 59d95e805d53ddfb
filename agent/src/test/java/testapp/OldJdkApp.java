package testapp;

import java.lang.instrument.Instrumentation;

/** Calls the agent's entry in a JVM that claims to read the class files of Java 11 at most. */
public final class OldJdkApp {
  private OldJdkApp() {}

  public static void main(String[] arguments) throws ReflectiveOperationException {
    System.setProperty("java.class.version", "55.0");
    Class.forName("io.causeline.agent.Agent")
        .getMethod("premain", String.class, Instrumentation.class)
        .invoke(null, "", null);
  }
}
