package io.causeline.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of the installation that this command runs from. */
final class Home {
  private Home() {}

  static Path file(String name) {
    return Path.of(System.getProperty("causeline.home", "."), name).toAbsolutePath().normalize();
  }

  static Path agentJar() {
    return file("causeline-agent.jar");
  }

  static Path dispatchJar() {
    return file("demo/causeline-dispatch.jar");
  }

  static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** The command line that runs {@code causeline} again, in a JVM of its own. */
  static List<String> causeline(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(java(), "@" + file("jvm.options")));
    command.addAll(jvmOptions);
    command.add("-Dcauseline.home=" + file(""));
    command.addAll(List.of("-cp", file("lib") + "/*", Main.class.getName()));
    command.addAll(arguments);
    return command;
  }
}
