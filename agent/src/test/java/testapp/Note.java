package testapp;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * The test application's message. It says what caused it, which the agent never reads.
 *
 * @param causes the receives that caused it, as {@code id@actor}; or {@code root} or {@code
 *     unknown}
 * @param sender the actor that sends it; empty for a root
 */
public record Note(String id, String what, List<String> causes, String sender, Object with)
    implements Serializable {

  static Note root(String what) {
    return new Note(Scene.newId(what), what, List.of("root"), "", "");
  }

  boolean is(String name) {
    return what.equals(name);
  }

  Note with(Object attachment) {
    return new Note(id, what, causes, sender, attachment);
  }

  Note alsoCausedBy(String cause) {
    List<String> all = new ArrayList<>(causes);
    all.add(cause);
    return new Note(id, what, List.copyOf(all), sender, with);
  }

  Note causedBy(String cause, String by) {
    return new Note(id, what, List.of(cause), by, with);
  }
}
