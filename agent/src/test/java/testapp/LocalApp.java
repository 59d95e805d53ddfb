package testapp;

import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;

/** Plays every scenario that needs only one actor system. */
public final class LocalApp {
  private LocalApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          var classic = org.apache.pekko.actor.ActorSystem.create("classic", Scene.config(""));
          new DeliveryScenes(classic).playAll();
          new FutureScenes(classic).playAll();
          new LifeScenes(classic).playAll();
          Behavior<Note> guardian = TypedScenes.doer((got, context) -> {});
          ActorSystem<Note> typed = ActorSystem.create(guardian, "typed", Scene.config(""));
          Scene.play("guardian", 1, () -> typed.tell(Note.root("hello")));
          new TypedScenes(typed).playAll();
          if (!Scene.skips("persistence")) {
            new PersistenceScenes(new TypedScenes(typed)).playAll();
          }
        });
  }
}
