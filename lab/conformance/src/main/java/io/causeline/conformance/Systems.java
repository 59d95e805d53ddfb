package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Homes;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Puts one node's entities into actor systems and clusters, which the ground truth lacks. */
final class Systems {
  private static final int REALM = 1;

  private final IdentityHashMap<Actor, Integer> homes = new IdentityHashMap<>();
  private final Map<List<Object>, Role> roles = new HashMap<>();
  private final List<Notice> clusters = new ArrayList<>();

  Systems(Recording recording, int node, Set<Twist> twists, long seed) {
    if (!twists.contains(Twist.CLUSTERS)) {
      return;
    }
    boolean apart = twists.contains(Twist.OTHER_SERVICE) && node == recording.nodes.size();
    // Two services may well give their systems one name.
    int realm = apart && seed % 2 == 0 ? REALM + 1 : REALM;
    Map<Object, BitSet> taken = new HashMap<>();
    int systems = 1;
    for (Entry entry : recording.nodes.get(node - 1)) {
      if (isEntity(entry)) {
        // No actor system runs two incarnations at once, so a twin is in another.
        BitSet numbers = taken.computeIfAbsent(entry.who.id(), id -> new BitSet());
        if (entry.kind == RecordKind.START) {
          int number = numbers.nextClearBit(0);
          numbers.set(number);
          homes.put(entry.who.actor(), Homes.of(realm, number));
          systems = Math.max(systems, number + 1);
        } else if (entry.kind == RecordKind.STOP) {
          numbers.clear(homes.getOrDefault(entry.who.actor(), 0) % Homes.NUMBERS);
        }
      }
    }
    for (int number = 0; number < systems; number++) {
      clusters.add(new Notice.Cluster(Homes.of(realm, number), List.of(apart ? 2L : 1L)));
    }
  }

  /** The other service's entities are plain actors in the ground truth, which joins namesakes. */
  static boolean isEntity(Entry entry) {
    return entry.who.role().kind().equals("E");
  }

  Role role(Entry entry, Role role) {
    Integer home = homes.get(entry.who.actor());
    return home == null
        ? role
        : roles.computeIfAbsent(
            List.of(role, home),
            unused ->
                new Role(
                    role.kind(),
                    role.kinds(),
                    role.className(),
                    Role.Nature.ENTITY,
                    role.planVersion(),
                    role.idScheme(),
                    role.idComparable(),
                    home));
  }

  void tell(BatchWriter writer) {
    clusters.forEach(writer::notice);
  }
}
