package io.causeline.truth;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The messages and actor kinds of one application. Declare them all before opening a log, and in
 * the same order on every node of a run.
 */
public final class Schema {
  public static final MessageType TIMER = builtIn(0, "(timer)");
  public static final MessageType CALLBACK = builtIn(1, "(callback)");
  public static final MessageType COMPLETION = builtIn(2, "(completion)");
  public static final MessageType SPAWN = builtIn(3, "(spawn)");
  private static final List<MessageType> BUILT_IN = List.of(TIMER, CALLBACK, COMPLETION, SPAWN);
  static final int FIELDS_MAX = 16;

  private final List<MessageType> messages = new ArrayList<>(BUILT_IN);
  private final List<ActorKind> kinds = new ArrayList<>();

  public MessageType message(String className, Field... fields) {
    return message(className, List.of(), List.of(fields));
  }

  public MessageType message(String className, List<String> supertypes, List<Field> fields) {
    if (fields.size() > FIELDS_MAX) {
      throw new IllegalArgumentException(className + " has more than " + FIELDS_MAX + " fields");
    }
    var type =
        new MessageType(messages.size(), className, List.copyOf(supertypes), List.copyOf(fields));
    messages.add(type);
    return type;
  }

  /** A sharded entity type. */
  public ActorKind entity(String name, Field id) {
    return kind(name, true, name, "/system/sharding/" + name, id);
  }

  /** An ordinary actor under /user, named for its class's simple name. */
  public ActorKind actor(String name, Field id) {
    return kind(name, false, name, "/user", id);
  }

  public ActorKind kind(
      String name, boolean entity, String className, String parentPath, Field id) {
    var kind = new ActorKind(kinds.size(), name, entity, className, parentPath, id);
    kinds.add(kind);
    return kind;
  }

  public List<MessageType> messages() {
    return Collections.unmodifiableList(messages);
  }

  public List<ActorKind> kinds() {
    return Collections.unmodifiableList(kinds);
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeInt(messages.size() - BUILT_IN.size());
    for (MessageType type : messages.subList(BUILT_IN.size(), messages.size())) {
      out.writeUTF(type.className());
      writeTexts(out, type.supertypes());
      out.writeInt(type.fields().size());
      for (Field field : type.fields()) {
        writeField(out, field);
      }
    }
    out.writeInt(kinds.size());
    for (ActorKind kind : kinds) {
      out.writeUTF(kind.name());
      out.writeBoolean(kind.entity());
      out.writeUTF(kind.className());
      out.writeUTF(kind.parentPath());
      writeField(out, kind.id());
    }
  }

  static Schema readFrom(DataInput in) throws IOException {
    var schema = new Schema();
    for (int left = in.readInt(); left > 0; left--) {
      String className = in.readUTF();
      List<String> supertypes = readTexts(in);
      List<Field> fields = new ArrayList<>();
      for (int fieldsLeft = in.readInt(); fieldsLeft > 0; fieldsLeft--) {
        fields.add(readField(in));
      }
      schema.message(className, supertypes, fields);
    }
    for (int left = in.readInt(); left > 0; left--) {
      schema.kind(in.readUTF(), in.readBoolean(), in.readUTF(), in.readUTF(), readField(in));
    }
    return schema;
  }

  private static void writeField(DataOutput out, Field field) throws IOException {
    out.writeUTF(field.name());
    out.writeUTF(field.form().name());
    writeTexts(out, field.texts());
  }

  private static Field readField(DataInput in) throws IOException {
    return new Field(in.readUTF(), Field.Form.valueOf(in.readUTF()), readTexts(in));
  }

  private static void writeTexts(DataOutput out, List<String> texts) throws IOException {
    out.writeInt(texts.size());
    for (String text : texts) {
      out.writeUTF(text);
    }
  }

  private static List<String> readTexts(DataInput in) throws IOException {
    List<String> texts = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      texts.add(in.readUTF());
    }
    return List.copyOf(texts);
  }

  private static MessageType builtIn(int index, String name) {
    return new MessageType(index, name, List.of(), List.of());
  }
}
