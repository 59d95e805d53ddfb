package io.causeline.wire;

import java.util.List;

/**
 * A message class as one version of the plan reads it. Writers tell shapes apart by identity, so
 * keep one instance of each.
 *
 * @param name the class's simple name, or a built-in message's name in parentheses
 * @param types the plan's type names, as rules spell them, that the class matches; empty where the
 *     event is one that no rule names
 * @param fields the paths of the values that follow each record of this shape
 */
public record Shape(String name, List<String> types, List<String> fields, int planVersion) {

  public static Shape builtIn(String name) {
    return new Shape("(" + name + ")", List.of(), List.of(), 0);
  }

  public void write(ByteWriter out) {
    out.text(name).texts(types).texts(fields).varint(planVersion);
  }

  public static Shape read(ByteReader in) {
    return new Shape(in.text(), in.texts(), in.texts(), in.count());
  }
}
