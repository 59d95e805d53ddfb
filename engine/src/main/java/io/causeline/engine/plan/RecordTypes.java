package io.causeline.engine.plan;

import io.causeline.engine.host.Naming;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.Definitions;
import io.causeline.wire.batch.IdCodes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Numbers the types of record that one half of an engine has met. Any thread may use it. */
public final class RecordTypes {
  public static final int BITS = 20;

  private record Parts(Role role, @Nullable Shape shape, RecordKind kind) {}

  private final Map<Parts, RecordType> byParts = new HashMap<>();

  private final BitSet taken = new BitSet();
  private final BitSet marked = new BitSet();

  /** Pairs of a message's name and one of its fields, from the types that were freed. */
  private final Set<List<?>> freedFields = new HashSet<>();

  @SuppressWarnings("VolatileArray") // It is written again after each change, which publishes that.
  private volatile RecordType[] byNumber = new RecordType[64];

  private volatile IdCodes idCodes = IdCodes.OPEN;

  private final Naming naming;

  public RecordTypes() {
    this(Naming.AS_RECORDED);
  }

  public RecordTypes(Naming naming) {
    this.naming = naming;
  }

  /** Those of the latest role that has a secret. An address under other codes fits nothing. */
  public IdCodes idCodes() {
    return idCodes;
  }

  public RecordType of(Role role, @Nullable Shape shape, RecordKind kind) {
    return named(naming.of(role), naming.of(role, shape, kind), kind);
  }

  private synchronized RecordType named(Role role, @Nullable Shape shape, RecordKind kind) {
    Parts parts = new Parts(role, shape, kind);
    RecordType type = byParts.get(parts);
    if (type == null) {
      int number = taken.nextClearBit(1);
      if (number == 1 << BITS) {
        throw new WireException("there are too many kinds of actor or message");
      }
      type = new RecordType(this, number, role, shape, kind);
      RecordType[] all = number < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * number);
      all[number] = type;
      byNumber = all;
      byParts.put(parts, type);
      taken.set(number);
      idCodes = role.idSecret() == 0 ? idCodes : type.idCodes;
    }
    marked.set(type.number);
    return type;
  }

  /** Whether any type that it has ever met is of a message with this name and field. */
  public synchronized boolean hasMet(@Nullable Object name, @Nullable Object field) {
    return freedFields.contains(Arrays.asList(name, field))
        || byParts.keySet().stream()
            .map(Parts::shape)
            .anyMatch(it -> it != null && it.types().contains(name) && it.fields().contains(field));
  }

  public synchronized int size() {
    return byParts.size();
  }

  /** Keeps a type through the next {@link #freeUnmarked}, as {@link #of} does. */
  public synchronized void mark(int number) {
    marked.set(number);
  }

  /** Lets new types have the numbers of the others. No reader may be used afterwards. */
  public synchronized void freeUnmarked() {
    for (RecordType type : byParts.values()) {
      if (!marked.get(type.number)) {
        for (String name : type.shape == null ? List.<String>of() : type.shape.types()) {
          type.fields().forEach(field -> freedFields.add(List.of(name, field)));
        }
        type.number = 0;
      }
    }
    byParts.values().removeIf(type -> type.number == 0);
    taken.and(marked);
    RecordType[] left = new RecordType[byNumber.length];
    byParts.values().forEach(type -> left[type.number] = type);
    byNumber = left;
  }

  public synchronized void unmarkAll() {
    marked.clear();
  }

  public RecordType get(int number) {
    return byNumber[number];
  }

  /** Reads what {@link RecordType#write} wrote. Each thread needs a reader of its own. */
  public Definitions<RecordType> newReader() {
    return new Definitions<>(
        in -> {
          RecordKind kind = RecordKind.of(in.int8());
          return of(Role.read(in), in.remaining() == 0 ? null : Shape.read(in), kind);
        });
  }
}
