package io.causeline.wire;

import java.util.List;

/**
 * A sort of send that a report has shown as its fork. Agents give each such send its line.
 *
 * @param actorClass as {@link Role#className} has it
 * @param message as {@link Shape#name} has it
 */
public record ForkedSend(String actorClass, String message) {
  public static byte[] encode(List<ForkedSend> sends) {
    ByteWriter out = new ByteWriter().varint(sends.size());
    sends.forEach(send -> out.text(send.actorClass).text(send.message));
    return out.toArray();
  }

  public static List<ForkedSend> decode(byte[] bytes) {
    return new ByteReader(bytes).list(in -> new ForkedSend(in.text(), in.text()));
  }
}
