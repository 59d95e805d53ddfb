package io.causeline.rules;

import java.util.List;

/** The field paths, and the actor kinds whose ids, leave the application only as a keyed hash. */
public record Hashing(List<String> fields, List<String> actorKinds) {
  public static final Hashing NONE = new Hashing(List.of(), List.of());

  public Hashing {
    fields = List.copyOf(fields);
    actorKinds = List.copyOf(actorKinds);
  }
}
