package io.causeline.conformance;

import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The messages and actors of a {@link RandomRun}. {@code key} is the form of keys and of ids. The
 * second of the queried events, and of the Kafka records, may be an exit.
 */
record Vocabulary(
    Schema schema,
    Field key,
    List<MessageType> types,
    MessageType open,
    MessageType close,
    List<MessageType> notes,
    List<MessageType> queriedEvents,
    List<MessageType> kafkaRecords,
    List<MessageType> calls,
    ActorKind entity,
    ActorKind namesake,
    ActorKind hub,
    ActorKind worker) {
  static final String QUERIED_EVENT = "Queried";
  static final String KAFKA_RECORD = "(Kafka record)";
  static final String REQUEST = "(HTTP request)";
  static final String RESPONSE = MessageType.RESPONSE;

  private static final String LAST_BUT_ONE_LONG = Long.toString(Long.MAX_VALUE - 1);
  private static final Vocabulary PLAIN =
      of(Field.number("k"), Field.prefixed("v", ""), Field.number("id"));
  private static final Vocabulary ODD =
      of(
          Field.scaled("k", LAST_BUT_ONE_LONG, "1"),
          Field.scaled("v", "0", "0.50"),
          Field.scaledText("id", LAST_BUT_ONE_LONG, "1"));

  private static final Vocabulary WITH_COLLECTIONS =
      of(Field.number("k"), Field.digits("v[]"), Field.number("id"));

  static Vocabulary of(Set<Twist> twists) {
    if (twists.contains(Twist.COLLECTIONS)) {
      return WITH_COLLECTIONS;
    }
    return twists.contains(Twist.ODD_VALUES) ? ODD : PLAIN;
  }

  private static Vocabulary of(Field key, Field value, Field entityId) {
    var schema = new Schema();
    List<Field> fields = List.of(key, value, Field.number("n"));
    Function<String, MessageType> plain = name -> schema.message("app." + name, List.of(), fields);
    Function<String, MessageType> derived =
        name -> schema.message("app." + name, List.of("app.Base"), fields);
    Function<String, MessageType> crossing =
        name -> schema.message(name, List.of(MessageType.CROSSING, MessageType.EXIT), List.of());
    return new Vocabulary(
        schema,
        key,
        List.of(
            plain.apply("A"),
            plain.apply("B"),
            derived.apply("C"),
            derived.apply("D"),
            plain.apply("Noise")),
        plain.apply("Open"),
        plain.apply("Close"),
        List.of(
            schema.message("app.A", List.of(MessageType.PERSISTED), fields),
            schema.message("app.C", List.of("app.Base", MessageType.PERSISTED), fields),
            schema.message("app.B", List.of(MessageType.UNHANDLED), fields),
            schema.message("app.C", List.of("app.Base", MessageType.UNHANDLED), fields)),
        List.of(
            schema.message(
                "app." + QUERIED_EVENT,
                List.of("app.A", "app.Base", MessageType.PERSISTED, MessageType.CROSSING),
                fields),
            schema.message(
                "app." + QUERIED_EVENT,
                List.of(
                    "app.A",
                    "app.Base",
                    MessageType.PERSISTED,
                    MessageType.CROSSING,
                    MessageType.EXIT),
                fields)),
        List.of(
            schema.message(KAFKA_RECORD, List.of(MessageType.CROSSING), List.of()),
            crossing.apply(KAFKA_RECORD)),
        List.of(crossing.apply(REQUEST), crossing.apply(RESPONSE)),
        schema.entity("E", entityId),
        schema.actor("E", entityId),
        schema.actor("Hub", Field.number("id")),
        schema.actor("W", Field.number("id")));
  }
}
