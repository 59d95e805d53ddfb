package testapp;

import org.apache.pekko.actor.ActorRef;

/** What the application knows about the order of two of its sends. */
final class Claims {
  private Claims() {}

  /** Sends a new note, and returns it. */
  static Note mark(ActorRef sink) {
    Note note = Note.root("mark");
    Doer.tell(sink, note);
    return note;
  }

  static void causes(Note first, Note second) {
    claim(first, "causes", second);
  }

  /** The first happened before the second, and is known not to cause it. */
  static void precedes(Note first, Note second) {
    claim(first, "precedes", second);
  }

  /** The first happened before the second, and nobody can tell whether it causes it. */
  static void mayCause(Note first, Note second) {
    claim(first, "may cause", second);
  }

  /** The first causes the second. The records must show that, or leave it open. */
  static void causesIfKnown(Note first, Note second) {
    claim(first, "causes or may cause", second);
  }

  /** The first is known not to cause the second, whatever their order is. */
  static void doesNotCause(Note first, Note second) {
    claim(first, "does not cause", second);
  }

  static void notKnownToCause(Note first, Note second) {
    claim(first, "is not known to cause", second);
  }

  static void notBefore(Note first, Note second) {
    claim(first, "is not before", second);
  }

  /** The first happened before the second, whatever its causes are. */
  static void before(Note first, Note second) {
    claim(first, "is before", second);
  }

  /** The first happened before the second, by a path through no other send of a note. */
  static void directlyBefore(Note first, Note second) {
    claim(first, "is directly before", second);
  }

  /** The first happened before the second, or may lie in an unknown past of the second's. */
  static void mayBeBefore(Note first, Note second) {
    claim(first, "may be before", second);
  }

  /** The first is known not to have happened before the second. */
  static void cannotBeBefore(Note first, Note second) {
    claim(first, "cannot be before", second);
  }

  static void hasKnownPast(Note note, boolean known) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "has a known past:", "" + known));
  }

  static void sentBy(Note note, String sender) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "is sent by", sender));
  }

  /** Its sender is the application's, and no relay of the same name. */
  static void sentByAnActor(Note note) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "has a sender that is", "PLAIN"));
  }

  static void recordsAtMost(String actor, int count) {
    String claim = Scene.newId("records") + "\thas at most\t" + count;
    System.out.println(String.join("\t", "CLAIM", claim, Scene.named(actor)));
  }

  static void sendersRecordsAtMost(Note note, int count) {
    System.out.println(
        String.join("\t", "CLAIM", note.id(), "has a sender with at most", "" + count));
  }

  static void receivedAfter(Note note, Note earlier) {
    claim(note, "is received after", earlier);
  }

  static void receivedBefore(Note note, Note later) {
    claim(note, "is received before", later);
  }

  static void sent(Note note, int times) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "is sent", times + " times"));
  }

  static void received(Note note, int times) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "is received", times + " times"));
  }

  /** How many steps have this message. */
  static void handled(Note note, int times) {
    System.out.println(String.join("\t", "CLAIM", note.id(), "is handled", times + " times"));
  }

  private static void claim(Note first, String relation, Note second) {
    System.out.println(String.join("\t", "CLAIM", first.id(), relation, second.id()));
  }
}
