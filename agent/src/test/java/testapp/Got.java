package testapp;

import java.util.List;

/** One receive, as the application has logged it. */
record Got(String actor, Note note) {
  String name() {
    return note.id() + "@" + actor;
  }

  /** A new message that this receive causes. */
  Note then(String what) {
    String scenario = note.id().substring(0, note.id().indexOf('/'));
    return new Note(Scene.newId(scenario, what), what, List.of(name()), actor, "");
  }

  boolean is(String what) {
    return note.is(what);
  }
}
