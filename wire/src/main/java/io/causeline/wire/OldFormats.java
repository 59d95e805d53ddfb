package io.causeline.wire;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives types to what batches of formats 2 and 3 say only in words. Those words are fixed for ever,
 * so they are spelled out here, whatever today's agents say.
 */
public final class OldFormats {
  private static final List<String> OF_JOURNAL = List.of("state", "writer", "age");
  private static final Map<Shape, Mark> MARKS =
      Map.of(
          builtIn("(completions)", List.of()),
          Mark.COMPLETIONS,
          builtIn("(persisted)", List.of()),
          Mark.PERSISTED,
          builtIn("(writing)", OF_JOURNAL),
          Mark.WRITING,
          builtIn("(leaving)", OF_JOURNAL),
          Mark.LEAVING,
          builtIn("(recovered)", OF_JOURNAL),
          Mark.RECOVERED);

  private OldFormats() {}

  /** Archived slices have such shapes too. */
  static Shape marked(Shape plain) {
    Mark mark = MARKS.get(plain);
    return mark == null ? plain : mark.newShape();
  }

  /**
   * Before format 5, agents left out a path into a collection as if the class had no such field.
   */
  public static Shape withoutCollections(Shape shape) {
    if (shape.types().isEmpty()) {
      return shape;
    }
    List<String> types =
        Stream.concat(shape.types().stream(), Stream.of(Shape.NO_COLLECTIONS)).toList();
    return new Shape(
        shape.name(),
        types,
        shape.fields(),
        shape.planVersion(),
        shape.standsFor(),
        shape.source(),
        shape.mark());
  }

  private static Shape builtIn(String name, List<String> fields) {
    return new Shape(name, List.of(), fields, 0);
  }

  /** Such a batch lists every peer, and has a {@link Notice.Parted} for each former one. */
  static Notice.Ties readTies(ByteReader in) {
    boolean hostsEntities = in.int8() != 0;
    IntStream.Builder peers = IntStream.builder();
    for (int left = in.count(), peer = 0; left > 0; left--) {
      peer += in.count();
      if (peer < 1 || peer > Stamp.NODE_MAX) {
        throw new WireException("a peer's id is out of range");
      }
      peers.add(peer);
    }
    return new Notice.Ties(
        NodeRanges.of(peers.build()), NodeRanges.NONE, NodeRanges.NONE, hostsEntities);
  }

  static Notice.Loss readLoss(ByteReader in) {
    long from = in.varint();
    long to = in.varint();
    Notice.Scope scope = in.oneOf(Notice.Scope.values());
    String text = in.text();
    LossCause.Kind kind = kindOf(scope, text);
    boolean namesPeer = kind == LossCause.Kind.PEER_WITHOUT_AGENT;
    String peer = namesPeer ? text.replaceFirst("^peer (\\S+) .*", "$1") : "";
    return new Notice.Loss(from, to, scope, new LossCause(kind, peer, text));
  }

  private static LossCause.Kind kindOf(Notice.Scope scope, String text) {
    return switch (text) {
      case "the agent's ring was full" -> LossCause.Kind.RING_FULL;
      case "it was switched off" -> LossCause.Kind.SWITCHED_OFF;
      case "it ran before it reached a monitor" -> LossCause.Kind.RAN_UNHEARD;
      case "a node has left a peer with no agent behind" -> LossCause.Kind.PEER_LEFT_BEHIND;
      default ->
          scope == Notice.Scope.PEER
              ? LossCause.Kind.PEER_WITHOUT_AGENT
              : LossCause.Kind.NOT_RECORDED;
    };
  }
}
