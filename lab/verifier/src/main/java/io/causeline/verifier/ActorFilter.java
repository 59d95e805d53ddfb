package io.causeline.verifier;

import io.causeline.rules.ActorPattern;
import io.causeline.rules.Term;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tells whether an incarnation fits a rule's description of an actor. */
final class ActorFilter {
  private final Run run;
  private final ActorPattern pattern;
  private final IntPredicate kind;

  ActorFilter(Kinds kinds, ActorPattern pattern) {
    run = kinds.run();
    this.pattern = pattern;
    kind = kinds.named(pattern.kind());
  }

  /** The id that the pattern asks for under these bindings, or null if any will do. */
  @Nullable Object id(@Nullable Object[] bindings) {
    if (pattern.id() instanceof Term.Variable variable) {
      return bindings[variable.index()];
    }
    return pattern.id() instanceof Term.Literal literal ? literal.value() : null;
  }

  boolean isBareAny() {
    return pattern.equals(ActorPattern.ANY);
  }

  /** Only a bare {@code any} fits an event that has no actor. */
  boolean admitsKind(int life) {
    return life == Run.NONE ? pattern.equals(ActorPattern.ANY) : kind.test(life);
  }

  boolean admits(int life, @Nullable Object[] bindings) {
    Object id = id(bindings);
    return admitsKind(life) && (id == null || id.equals(run.actorId(life)));
  }
}
