package io.causeline.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes actors. A null kind stands for {@code any}, and a null id for every id.
 *
 * @param hiddenBy the hashed kinds that such an actor may also have. The pattern expects a plain
 *     id, so for an actor that has one of them it cannot tell whether the id matches
 */
public record ActorPattern(@Nullable String kind, @Nullable Term id, List<String> hiddenBy) {
  public static final ActorPattern ANY = new ActorPattern(null, null, List.of());
}
