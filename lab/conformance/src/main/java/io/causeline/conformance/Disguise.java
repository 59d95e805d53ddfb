package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.verifier.KeyedHash;
import io.causeline.wire.Role;
import io.causeline.wire.Values;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What agents send in place of an id or a value that they must hash, or cannot read. */
final class Disguise {
  private static final Set<Twist> HASHING =
      Set.of(Twist.HASHED_IDS, Twist.HASHED_KEYS, Twist.HASH_ADDED);
  private static final int SPOILT_KEY = 1;

  private final Set<Twist> twists;
  private final KeyedHash key = key();
  private final int keylessNode;

  /** By node, from 1. */
  private final long[] hashesFrom;

  private final Map<Role, Role> hashingRoles = new HashMap<>();
  private final Map<Role, Role> keylessRoles = new HashMap<>();

  Disguise(Set<Twist> twists, Dice dice, int nodes, long end, long tickMicros) {
    this.twists = twists;
    keylessNode = twists.contains(Twist.WRONG_KEY) ? 1 + dice.below(nodes) : 0;
    hashesFrom = new long[nodes + 1];
    if (twists.contains(Twist.HASH_ADDED)) {
      long applied = dice.between(RandomRun.START_MICROS, end);
      Arrays.setAll(hashesFrom, node -> applied + tickMicros * dice.pick(0, 5, 50));
    } else if (Collections.disjoint(twists, HASHING)) {
      Arrays.fill(hashesFrom, Long.MAX_VALUE);
    }
  }

  static KeyedHash key() {
    return new KeyedHash(new byte[32]);
  }

  /** Whether a report shows each of these true values, plain or hashed. */
  static boolean areShownAs(Map<String, Object> values, Map<String, ?> shown) {
    return values.entrySet().stream()
        .allMatch(
            it -> {
              Object value = Objects.requireNonNull(Values.normalize(it.getValue()));
              Object stated = Values.normalize(shown.get(it.getKey()));
              return value.equals(stated) || key().of(value).equals(stated);
            });
  }

  /** The lines that these twists add to a rule file. */
  static String declarations(Set<Twist> twists) {
    boolean hashesKeys = twists.contains(Twist.HASHED_KEYS);
    return (hashesKeys || twists.contains(Twist.ONE_KEY_UNREADABLE) ? "show k\n" : "")
        + (hashesKeys ? "hash field k\n" : "")
        + (Collections.disjoint(twists, HASHING) ? "" : "hash actor E\n");
  }

  /** The key whose messages have an unreadable field. */
  static Object spoiltKey(Set<Twist> twists) {
    return Vocabulary.of(twists).key().value(SPOILT_KEY);
  }

  /** A new plan gives every actor a new role. */
  Role role(int node, Entry entry, Role role) {
    if (entry.clock < hashesFrom[node]) {
      return role;
    }
    return node == keylessNode
        ? keylessRoles.computeIfAbsent(role, plain -> withIdScheme(plain, 2))
        : hashingRoles.computeIfAbsent(role, plain -> withIdScheme(plain, 1));
  }

  Object id(int node, Entry entry) {
    boolean hashed = entry.clock >= hashesFrom[node] && entry.who.role().kind().equals("E");
    return hashed ? hash(node, entry.who.id()) : entry.who.id();
  }

  @Nullable Object value(int node, Entry entry, int field) {
    List<String> fields = Objects.requireNonNull(entry.shape).fields();
    Object value = entry.values.get(field);
    if (twists.contains(Twist.HASHED_KEYS) && fields.get(field).equals("k") && value != null) {
      return hash(node, value);
    }
    boolean spoilt =
        twists.contains(Twist.ONE_KEY_UNREADABLE)
            && fields.get(field).equals("v")
            && Objects.equals(
                entry.values.get(fields.indexOf("k")), Values.normalize(spoiltKey(twists)));
    return spoilt ? Values.UNREADABLE : value;
  }

  /** Of the built-in records' values, the positions in journals are hashed while any id is. */
  @Nullable Object builtInValue(int node, Entry entry, int field) {
    Object value = entry.values.get(field);
    return field == 0 && entry.clock >= hashesFrom[node] && Crossings.isOfJournal(entry)
        ? hash(node, Objects.requireNonNull(value))
        : value;
  }

  private Object hash(int node, Object value) {
    return node == keylessNode || Values.UNREADABLE.equals(value)
        ? Values.UNREADABLE
        : key.of(value);
  }

  private static Role withIdScheme(Role role, long scheme) {
    return new Role(
        role.kind(),
        role.kinds(),
        role.className(),
        role.nature(),
        role.planVersion(),
        scheme,
        role.idComparable());
  }
}
