package io.causeline.rules;

import io.causeline.wire.FieldNames;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The field paths, and the actor kinds whose ids, leave the application only as a keyed hash.
 *
 * @param declaredKinds the kinds that an actor can have besides its own
 */
public record Hashing(List<String> fields, List<String> actorKinds, List<String> declaredKinds) {
  public static final Hashing NONE = new Hashing(List.of(), List.of(), List.of());

  public Hashing {
    fields = List.copyOf(fields);
    actorKinds = List.copyOf(actorKinds);
    declaredKinds = List.copyOf(declaredKinds);
  }

  /** With the declarations of other sets. Their order reaches fingerprints, so it is fixed. */
  Hashing with(Collection<Hashing> others) {
    return new Hashing(
        union(Hashing::fields, others),
        union(Hashing::actorKinds, others),
        union(Hashing::declaredKinds, others));
  }

  private List<String> union(Function<Hashing, List<String>> part, Collection<Hashing> others) {
    Stream<String> theirs = others.stream().map(part).flatMap(List::stream).sorted();
    return Stream.concat(part.apply(this).stream(), theirs).distinct().toList();
  }

  /** Whether a declaration covers this path. */
  public boolean hidesField(String path) {
    return fields.stream().anyMatch(declared -> covers(declared, path));
  }

  /** Whether the ids of this kind are hashed; null stands for {@code any}. */
  public boolean hidesIdOf(@Nullable String kind) {
    return kind != null && actorKinds.contains(kind);
  }

  /** The hashed kinds that an actor of this kind, which is not hashed itself, could also have. */
  List<String> mayHideIdOf(@Nullable String kind) {
    boolean overlaps = kind == null || declaredKinds.contains(kind);
    return hidesIdOf(kind)
        ? List.of()
        : actorKinds.stream().filter(hashed -> overlaps || declaredKinds.contains(hashed)).toList();
  }

  /** {@code cardId} covers every way to read it: {@code pay.getCardId()}, {@code card_id.value}. */
  static boolean covers(String declared, String path) {
    return Collections.indexOfSubList(FieldNames.inPath(path), FieldNames.inPath(declared)) >= 0;
  }
}
