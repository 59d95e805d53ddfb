package io.causeline.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of the installation that this command runs from. */
public final class Home {
  /** A name and no reference, since that class depends on every command. */
  public static final String MAIN_CLASS = "io.causeline.cli.Main";

  private Home() {}

  static Path file(String name) {
    return Path.of(System.getProperty("causeline.home", "."), name).toAbsolutePath().normalize();
  }

  public static Path agentJar() {
    return file("causeline-agent.jar");
  }

  public static Path dispatchJar() {
    return file("demo/causeline-dispatch.jar");
  }

  public static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The command line that runs {@code causeline} again, in a JVM of its own. */
  public static List<String> causeline(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(java(), "@" + file("jvm.options")));
    command.addAll(jvmOptions);
    command.add("-Dcauseline.home=" + file(""));
    command.addAll(List.of("-cp", file("lib") + "/*", MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }
}
