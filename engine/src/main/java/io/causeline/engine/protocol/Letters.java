package io.causeline.engine.protocol;

import io.causeline.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Gathers one turn's parts into one message for each monitor. */
public final class Letters {
  private record Letter(ByteWriter out, VertexWriter vertices) {}

  private final Map<String, Letter> byMonitor = new LinkedHashMap<>();

  public ByteWriter begin(String monitor, Messages.Part part) {
    return Messages.begin(letter(monitor).out, part);
  }

  public void reply(String monitor, long ticket, Reply reply) {
    reply.write(begin(monitor, Messages.Part.REPLY).varint(ticket), letter(monitor).vertices);
  }

  public void send(BiConsumer<String, byte[]> post) {
    byMonitor.forEach((monitor, letter) -> post.accept(monitor, letter.out.toArray()));
    byMonitor.clear();
  }

  private Letter letter(String monitor) {
    return byMonitor.computeIfAbsent(
        monitor, unused -> new Letter(new ByteWriter(4096), new VertexWriter()));
  }
}
