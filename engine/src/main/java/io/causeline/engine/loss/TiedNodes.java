package io.causeline.engine.loss;

import io.causeline.engine.protocol.Groups;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;

/** Which nodes an order could pass between, by what they have said. */
final class TiedNodes {
  private final Groups groups = new Groups();

  /** The same by associations alone, without what a journal or a hand-off may join. */
  private final Groups associated = new Groups();

  /** A node that has not said what its ties are may have any. */
  private final IntSet spoken = new IntOpenHashSet(0);

  private long changes;

  /** Returns whether two groups have become one. */
  boolean tie(int one, int other) {
    boolean associates = associated.tie(one, other);
    return join(one, other) || associates;
  }

  /** The same for a node that has run an entity or a persistent actor. */
  boolean noteHost(int node) {
    return join(node, Groups.HOSTS);
  }

  private boolean join(int one, int other) {
    boolean joins = groups.tie(one, other);
    changes += joins ? 1 : 0;
    return joins;
  }

  boolean areAssociated(int one, int other) {
    return associated.of(one) == associated.of(other);
  }

  /** It grows whenever a node's group may have changed. */
  long changes() {
    return changes;
  }

  void noteSpoken(int node) {
    spoken.add(node);
  }

  boolean hasSpoken(int node) {
    return spoken.contains(node);
  }

  int groupOf(int node) {
    return groups.of(node);
  }

  boolean areApart(int one, int other) {
    return groups.of(one) != groups.of(other) && spoken.contains(one) && spoken.contains(other);
  }

  /** These nodes count as tied to all until they speak again. */
  void doubt(IntPredicate nodes) {
    spoken.removeIf(nodes);
  }

  void drop(IntPredicate nodes) {
    doubt(nodes);
    groups.drop(nodes);
    associated.drop(nodes);
    changes++;
  }

  void write(ByteWriter out) {
    groups.write(out);
    out.varint(spoken.size());
    spoken.forEach((int node) -> out.varint(node));
  }

  void read(ByteReader in) {
    groups.read(in);
    for (int left = in.count(); left > 0; left--) {
      spoken.add(in.count());
    }
  }

  void writeAssociations(ByteWriter out) {
    associated.write(out);
  }

  void readAssociations(ByteReader in) {
    associated.read(in);
  }

  /** For a checkpoint that does not tell associations from other ties. */
  void takeTiesForAssociations() {
    groups.followers().forEach((int node) -> associated.tie(node, groups.of(node)));
  }
}
