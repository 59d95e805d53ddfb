package testapp;

import org.apache.pekko.actor.ActorSystem;

/** Starts an actor system with the given settings. Its class file runs on Pekko 1 and 2 alike. */
public final class BareApp {
  private BareApp() {}

  public static void main(String[] arguments) {
    Scene.main(() -> ActorSystem.create("bare", Scene.config(String.join(",", arguments))));
  }
}
