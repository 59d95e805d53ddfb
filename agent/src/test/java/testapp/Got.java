package testapp;

/** One receive, as the application has logged it. */
record Got(String actor, Note note) {
  String name() {
    return note.id() + "@" + actor;
  }

  /** A new message that this receive causes. */
  Note then(String what) {
    return Note.root(what).causedBy(name(), actor);
  }

  boolean is(String what) {
    return note.is(what);
  }
}
