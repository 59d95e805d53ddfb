package io.causeline.rules;

import io.causeline.wire.Elements;
import io.causeline.wire.EventKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes events.
 *
 * @param actor {@link ActorPattern#ANY} for a dead letter
 * @param type the message's class name as written; null for a start, stop or failure
 * @param where may use this pattern's variables and those bound before it: by earlier selectors of
 *     {@code when}; in a clause, by all of {@code when}; in {@code unless}, by the target too
 */
public record Pattern(
    EventKind kind,
    ActorPattern actor,
    @Nullable String type,
    List<FieldPattern> fields,
    @Nullable Condition where,
    String text) {
  public Pattern {
    fields = List.copyOf(fields);
  }

  /** The variables that a matching event gives a value to, in the order written. */
  public Set<Integer> bound() {
    Set<Integer> bound = new LinkedHashSet<>();
    if (actor.id() instanceof Term.Variable variable) {
      bound.add(variable.index());
    }
    for (FieldPattern field : fields) {
      if (field.term() instanceof Term.Variable variable) {
        bound.add(variable.index());
      }
    }
    return bound;
  }

  /** Whether it is tried for each element of a collection. */
  public boolean readsElements() {
    return fields.stream().anyMatch(field -> Elements.areReadBy(field.path()));
  }

  /** Whether the other names the same events and values, as after a field is renamed. */
  public boolean differsByFieldNames(Pattern other) {
    return kind == other.kind
        && actor.equals(other.actor)
        && Objects.equals(type, other.type)
        && terms().equals(other.terms());
  }

  /** Whether one of these is its text, however that is spaced. */
  public boolean isAmong(List<String> texts) {
    return texts.contains(text)
        || texts.stream().map(Source::words).anyMatch(Source.words(text)::equals);
  }

  private Set<Term> terms() {
    return fields.stream().map(FieldPattern::term).collect(Collectors.toSet());
  }
}
