package testapp;

import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;

/** Behaviors that turn to another class's, which makes a stash. */
public final class Turns {
  private Turns() {}

  public static final class Waiting {
    static Behavior<Note> with(Note first) {
      return Behaviors.withStash(
          1,
          stash -> {
            stash.stash(first);
            return Behaviors.ignore();
          });
    }

    private Waiting() {}
  }

  public static final class Idle {
    static Behavior<Note> create() {
      return Behaviors.receiveMessage(note -> Waiting.with(note));
    }

    private Idle() {}
  }

  public static final class Starting {
    static Behavior<Note> create() {
      return Behaviors.receiveMessage(note -> Idle.create());
    }

    private Starting() {}
  }

  public static final class Parent {
    static Behavior<Note> create() {
      return Behaviors.receive(
          (context, note) -> {
            context.spawnAnonymous(Waiting.with(note));
            return Behaviors.same();
          });
    }

    private Parent() {}
  }
}
