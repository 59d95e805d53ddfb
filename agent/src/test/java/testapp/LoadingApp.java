package testapp;

import org.apache.pekko.actor.ActorSystem;

/** Loads the class that its argument names, and then lets an actor take a step. */
public final class LoadingApp {
  private LoadingApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem system = ActorSystem.create("loading", Scene.config(""));
          Errand.run(system, Class.forName(arguments[0]).getSimpleName());
        });
  }
}
