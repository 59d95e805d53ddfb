package io.causeline.engine.chain;

import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.FieldPattern;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.Term;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What one report is about, which tells its own work from the other work of a thread. */
public final class Flow {
  /**
   * Whose work a record shows itself to be. Of several records, the last of these that one has
   * counts.
   */
  enum Owner {
    UNKNOWN,
    ANOTHER,
    THIS
  }

  final Set<Object> values = new HashSet<>();

  /** The fields in which the rule expects those values. */
  private final Set<String> fields = new HashSet<>();

  private final LongSet needed = new LongOpenHashSet();
  private LongPredicate neededToo = record -> false;

  /** The records that have had a wait shown only because the verdict rests on them. */
  public final LongSet neededByWaits = new LongOpenHashSet(0);

  public Flow(Rule rule, @Nullable Object[] bindings) {
    int count = Math.min(rule.whenVariableCount(), bindings.length);
    for (int variable = 0; variable < count; variable++) {
      Object value = bindings[variable];
      if (value != null && value != Route.UNBOUND) {
        values.add(value);
      }
    }
    for (Pattern pattern : rule.patterns()) {
      for (FieldPattern field : pattern.fields()) {
        if (field.term() instanceof Term.Variable variable && variable.index() < count) {
          fields.add(field.path());
        }
      }
    }
  }

  /** The work for one value, which is expected in these fields. */
  public Flow(Object value, Set<String> itsFields) {
    values.add(value);
    fields.addAll(itsFields);
  }

  /** Says that the verdict rests on a record. */
  public void needs(long record) {
    needed.add(record);
  }

  /** Says that it rests on all that pass a test. */
  public void needsToo(LongPredicate records) {
    neededToo = records;
  }

  Owner ownerOf(Vertex record) {
    Owner owner = ownerByValues(record);
    if (owner != Owner.THIS
        && (needed.contains(record.id)
            || (record.causeIndex == 0 && needed.contains(record.cause))
            || neededToo.test(record.id))) {
      neededByWaits.add(record.id);
      return Owner.THIS;
    }
    return owner;
  }

  private Owner ownerByValues(Vertex record) {
    Owner owner = Owner.UNKNOWN;
    @Nullable Object[] read = record.values();
    for (int field = 1; field < read.length; field++) {
      if (values.contains(read[field])) {
        return Owner.THIS;
      } else if (Elements.unreadableIfAny(read[field]) != Values.UNREADABLE
          && fields.contains(record.type.fields().get(field - 1))) {
        owner = Owner.ANOTHER;
      }
    }
    return owner;
  }
}
