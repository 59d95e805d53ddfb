package testlibrary;

import java.util.function.Consumer;
import testapp.Note;

/** The application's own code, in a root package that has no actor. */
public final class Courier {
  private Courier() {}

  public static Runnable delivery(Note note, Consumer<Note> send) {
    return () -> send.accept(note);
  }
}
