package io.causeline.rules;

import org.jspecify.annotations.Nullable;

/** Describes actors. A null kind stands for {@code any}, and a null id for every id. */
public record ActorPattern(@Nullable String kind, @Nullable Term id) {
  public static final ActorPattern ANY = new ActorPattern(null, null);
}
