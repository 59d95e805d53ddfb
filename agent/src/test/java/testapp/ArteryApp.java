package testapp;

import org.apache.pekko.actor.ActorSystem;

/** Two actor systems that are in no cluster. */
public final class ArteryApp {
  private ArteryApp() {}

  public static void main(String[] arguments) {
    Scene.main(() -> new RemoteScenes(node(), node()).playAll());
  }

  private static ActorSystem node() {
    String settings =
        """
        pekko.actor.provider = remote
        pekko.remote.use-unsafe-remote-features-outside-cluster = on
        pekko.remote.artery.advanced.outbound-lanes = 2
        """;
    return ActorSystem.create("artery", Scene.config(settings));
  }
}
