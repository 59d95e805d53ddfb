package io.causeline.engine.plan;

import io.causeline.wire.Definitions;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Numbers the types of record that one half of an engine has met. Any thread may use it. */
public final class RecordTypes {
  public static final int BITS = 20;

  private record Parts(Role role, @Nullable Shape shape, RecordKind kind) {}

  private final Map<Parts, RecordType> byParts = new HashMap<>();

  @SuppressWarnings("VolatileArray") // It is written again after each change, which publishes that.
  private volatile RecordType[] byNumber = new RecordType[64];

  public synchronized RecordType of(Role role, @Nullable Shape shape, RecordKind kind) {
    Parts parts = new Parts(role, shape, kind);
    RecordType type = byParts.get(parts);
    if (type == null) {
      int number = byParts.size() + 1;
      if (number == 1 << BITS) {
        throw new WireException("there are too many kinds of actor or message");
      }
      type = new RecordType(this, number, role, shape, kind);
      RecordType[] all = number < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * number);
      all[number] = type;
      byNumber = all;
      byParts.put(parts, type);
    }
    return type;
  }

  public synchronized boolean anyShape(Predicate<Shape> wanted) {
    return byParts.keySet().stream().anyMatch(it -> it.shape != null && wanted.test(it.shape));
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
