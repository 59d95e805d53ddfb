package io.causeline.wire.batch;

import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Writes random records of every sort, and remembers them in words. It uses only what release 0.5.0
 * had, which wrote {@code format-3.batch} with it. So its draws must not change.
 */
final class RandomRecords {
  private static final int NODE = 7;

  final List<String> written = new ArrayList<>();
  private final BatchWriter writer = new BatchWriter(NODE);
  private final Random dice;
  private final int kinds;
  private final List<Shape> shapes;
  private final List<Role> roles;
  private final List<Someone> actors = new ArrayList<>();
  private final List<Object> values = new ArrayList<>();
  private long clock = 1_000_000_000;
  private long seq;

  private static final class Someone extends Actor {
    final Object id;
    Role role;
    long step;
    long first;
    long last;

    Someone(Object id, Role role) {
      this.id = id;
      this.role = role;
    }
  }

  RandomRecords(long seed, int kinds) {
    dice = new Random(seed);
    this.kinds = kinds;
    List<String> fields = List.of("a", "b", "c");
    shapes =
        IntStream.range(0, 1 + dice.nextInt(60))
            .mapToObj(n -> new Shape("M" + n, List.of("M" + n), fields.subList(0, n % 4), 1))
            .toList();
    roles =
        IntStream.range(0, 10)
            .mapToObj(n -> new Role("R" + n, List.of(), "a.R", Role.Nature.values()[n % 5], 1))
            .toList();
  }

  byte[] batch(int records) {
    written.clear();
    for (int left = records; left > 0; left--) {
      record();
    }
    clock += 100_000;
    return writer.finish(clock - 50_000, 0, 1, false);
  }

  private void record() {
    Someone who = actor();
    RecordKind kind = RecordKind.of(dice.nextBoolean() ? 1 : dice.nextInt(kinds));
    clock += dice.nextInt(300) == 0 ? -3 : number(12);
    who.step = dice.nextInt(9) == 0 ? number(38) : who.step + (kind == RecordKind.STEP ? 1 : 0);
    // A continuation's step would be rewritten while its actor has a tentative one.
    boolean onStrand = kinds <= 12 && dice.nextInt(5) == 0;
    long previous = earlier(who);
    long id = writer.begin(kind, clock, who, who.role, who.id, who.step, onStrand, previous);
    boolean far = dice.nextBoolean();
    int node = dice.nextBoolean() ? 8 + dice.nextInt(3) * 1024 : Stamp.NODE_MAX - dice.nextInt(99);
    long cause = far ? Stamp.record(node, number(40)) : earlier(who);
    int index = !far && dice.nextBoolean() ? Stamp.OWN : (int) Math.min(4094, number(13));
    Shape shape = dice.nextBoolean() ? null : anyOf(shapes);
    writer.cause(cause, index).message(shape);
    who.first = who.first == 0 ? id : who.first;
    who.last = id;
    seq++;
    List<Object> all = new ArrayList<>(List.of(who.id));
    for (int field = 0; shape != null && field < shape.fields().size(); field++) {
      all.add(dice.nextInt(30) == 0 ? null : value());
      writer.value(all.get(field + 1));
    }
    long identity =
        switch (who.role.nature()) {
          case PLAIN, OPAQUE -> who.first;
          case PERSISTENT -> who.identity;
          default -> 0;
        };
    written.add(
        Arrays.asList(id, kind, clock, who.role, identity, who.step, onStrand, previous, shape)
            + " by %d.%d ".formatted(cause, Stamp.isRecord(cause) ? index : 0)
            + all.stream().map(Values::normalize).map(it -> it + "#" + Keys.code(it)).toList());
  }

  private Someone actor() {
    if (actors.isEmpty() || dice.nextInt(4) == 0) {
      actors.add(new Someone(value(), anyOf(roles)));
      actors.get(actors.size() - 1).identity = dice.nextLong();
    }
    Someone who = dice.nextBoolean() ? actors.get(actors.size() - 1) : anyOf(actors);
    who.role = dice.nextInt(50) == 0 ? anyOf(roles) : who.role;
    return who;
  }

  private long earlier(Someone who) {
    return switch (dice.nextInt(8)) {
      case 0 -> Stamp.NONE;
      case 1 -> Stamp.UNKNOWN;
      case 2, 3 -> seq == 0 ? Stamp.NONE : Stamp.record(NODE, dice.nextInt((int) seq));
      default -> who.last;
    };
  }

  private Object value() {
    Object value =
        switch (dice.nextInt(values.isEmpty() ? 12 : 20)) {
          case 0 -> dice.nextLong();
          case 1 -> -number(63);
          case 2 -> number(63);
          case 3 -> "order-" + number(30);
          case 4 -> new UUID(dice.nextLong(), dice.nextLong());
          case 5 -> "façade ÿ " + "a0".repeat(dice.nextInt(200));
          case 6 -> anyOf(List.of(true, false, "", "007", "-", "decaf", Values.UNREADABLE));
          case 7 -> BigDecimal.valueOf(dice.nextInt(), 2);
          case 8 -> "9".repeat(30) + number(8);
          default -> number(20);
        };
    values.add(value);
    return value;
  }

  /** Each width up to so many bits is as likely as any other. */
  private long number(int bits) {
    return dice.nextLong() >>> 1 >>> 63 - dice.nextInt(bits + 1);
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }
}
