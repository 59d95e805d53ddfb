package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the folder that {@code --credentials} names, and says so if it is the wrong one. */
public final class RoleFolder {
  private RoleFolder() {}

  public static Credentials load(Path folder) throws IOException {
    if (Files.isDirectory(folder.resolve(Access.READER.unit()))) {
      throw Refusal.badInput("--credentials takes one role's folder from inside " + folder);
    }
    return Credentials.load(folder);
  }

  public static void require(Access role, Path folder) throws IOException {
    Access held = load(folder).access();
    if (held != role) {
      throw Refusal.badInput(
          "%s holds the %s's credentials, and the %s's are needed"
              .formatted(folder, held.unit(), role.unit()));
    }
  }

  /** The given folder if it is an agent's, else the agent's beside it. */
  public static Path ofAgent(Path given) throws IOException {
    Path folder = given.toAbsolutePath().normalize();
    if (load(folder).access() != Access.AGENT) {
      folder = folder.resolveSibling(Access.AGENT.unit());
      require(Access.AGENT, folder);
    }
    return folder;
  }
}
