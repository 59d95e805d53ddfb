package io.causeline.engine.protocol;

import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Gathers one turn's parts into as few messages for each monitor as the network can carry. */
public final class Letters {
  /** A letter that has grown this large takes no further part. */
  private static final int FULL_BYTES = 4 << 20;

  private record Letter(String monitor, ByteWriter out, VertexWriter vertices) {}

  private final List<Letter> all = new ArrayList<>();
  private final Map<String, Letter> open = new HashMap<>();

  public ByteWriter begin(String monitor, Messages.Part part) {
    return Messages.begin(withRoom(monitor).out, part);
  }

  public void reply(String monitor, long ticket, Reply reply) {
    Letter letter = withRoom(monitor);
    reply.write(Messages.begin(letter.out, Messages.Part.REPLY).varint(ticket), letter.vertices);
  }

  public void send(BiConsumer<String, byte[]> post) {
    all.forEach(letter -> post.accept(letter.monitor, letter.out.toArray()));
    all.clear();
    open.clear();
  }

  private Letter withRoom(String monitor) {
    Letter letter = open.get(monitor);
    if (letter == null || letter.out.size() >= FULL_BYTES) {
      letter = new Letter(monitor, new ByteWriter(4096), new VertexWriter());
      open.put(monitor, letter);
      all.add(letter);
    }
    return letter;
  }
}
