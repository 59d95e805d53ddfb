package io.causeline.verifier;

import io.causeline.rules.Hashing;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.Term;
import io.causeline.truth.EventKind;
import io.causeline.truth.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates between the log's values and the hashes that reports and gaps show for some. */
final class Hashes {
  static final Hashes NONE = new Hashes(Hashing.NONE, Map.of());

  private final Hashing hashing;
  private final Map<Object, Object> hashOf;
  private final Map<Object, Object> valueOf = new HashMap<>();

  private Hashes(Hashing hashing, Map<Object, Object> hashOf) {
    this.hashing = hashing;
    this.hashOf = hashOf;
    hashOf.forEach((value, hash) -> valueOf.put(hash, value));
  }

  /** Hashes every value of the log that the declarations cover. */
  static Hashes of(Kinds kinds, Hashing hashing, @Nullable KeyedHash key) {
    if (hashing.fields().isEmpty() && hashing.actorKinds().isEmpty()) {
      return NONE;
    } else if (key == null) {
      throw new CannotVerify("The rules hash some values, so give the agents' key as --hash-key");
    }
    Run run = kinds.run();
    IntPredicate hidden =
        hashing.actorKinds().stream().map(kinds::named).reduce(life -> false, IntPredicate::or);
    List<int[]> hiddenFields =
        run.schema.messages().stream().map(type -> hiddenFields(type.fields(), hashing)).toList();
    Map<Object, Object> hashOf = new HashMap<>();
    for (int event = 0; event < run.size; event++) {
      if (run.isSend(event)) {
        for (int field : hiddenFields.get(run.type(event))) {
          hashOf.computeIfAbsent(kinds.fields().value(event, field), key::of);
        }
      } else if (run.kind(event) == EventKind.START && hidden.test(run.lane(event))) {
        hashOf.computeIfAbsent(run.actorId(run.lane(event)), key::of);
      }
    }
    return new Hashes(hashing, hashOf);
  }

  /** The log's value for one that a report or a gap states, hashed or not. */
  Object logged(Object stated) {
    return valueOf.getOrDefault(stated, Fields.normal(stated));
  }

  /** A variable's value as the monitors know it. */
  @Nullable Object sent(Rule rule, int variable, @Nullable Object value) {
    boolean hashed =
        value != null
            && hashOf.containsKey(value)
            && rule.patterns().stream().anyMatch(pattern -> hides(pattern, variable));
    return hashed ? hashOf.get(value) : value;
  }

  private boolean hides(Pattern pattern, int variable) {
    return (isVariable(pattern.actor().id(), variable) && hashing.hidesIdOf(pattern.actor().kind()))
        || pattern.fields().stream()
            .anyMatch(
                field -> isVariable(field.term(), variable) && hashing.hidesField(field.path()));
  }

  private static boolean isVariable(@Nullable Term term, int variable) {
    return term instanceof Term.Variable named && named.index() == variable;
  }

  private static int[] hiddenFields(List<Field> fields, Hashing hashing) {
    return IntStream.range(0, fields.size())
        .filter(field -> hashing.hidesField(fields.get(field).name()))
        .toArray();
  }
}
