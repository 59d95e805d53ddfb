package io.causeline.wire;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Says that some kind of actor has had some event with some class of message. It holds only names.
 *
 * @param kind empty for a thread outside all actors
 * @param kindClass the binary name of the actor's class, or empty
 * @param type the binary name of the message's or exception's class; empty for an actor's start
 * @param supertypes the binary names of all the other classes that a rule could call it by; for a
 *     start, those of the actor's class
 * @param services those whose nodes have told of it, with the empty text for a node of none. Agents
 *     leave it empty, and so is what 0.8.0 has stored
 */
public record Sighting(
    String kind,
    String kindClass,
    EventKind event,
    String type,
    List<String> supertypes,
    List<Field> fields,
    List<String> services) {
  /** The most that one node tells of, and that a cluster keeps. */
  public static final int COUNT_MAX = 20_000;

  private static final String REFUSED_METHOD = "(refused method)";
  private static final String FOUND_NAME = "(found name)";

  public Sighting {
    services = Objects.requireNonNullElse(services, List.of());
  }

  public Sighting(
      String kind,
      String kindClass,
      EventKind event,
      String type,
      List<String> supertypes,
      List<Field> fields) {
    this(kind, kindClass, event, type, supertypes, fields, List.of());
  }

  public Sighting alsoIn(List<String> more) {
    List<String> all = Stream.concat(services.stream(), more.stream()).distinct().sorted().toList();
    return new Sighting(kind, kindClass, event, type, supertypes, fields, all);
  }

  /** A field's path as a rule writes it, and its declared type. */
  public record Field(String path, String type) {}

  /** Says only that a JVM has a class for this name of a rule's. No real stop has a type. */
  public static Sighting ofClass(String written) {
    return new Sighting("", "", EventKind.STOP, written, List.of(), List.of());
  }

  /** Says only that an agent has not let a rule call a method, named as in its option. */
  public static Sighting ofRefusedMethod(String name) {
    return new Sighting(REFUSED_METHOD, "", EventKind.STOP, name, List.of(), List.of());
  }

  /** Says only that a JVM has had one of {@link CapturePlan#allNamesNeeded}. */
  public static Sighting ofFoundName(String name) {
    return new Sighting(FOUND_NAME, "", EventKind.STOP, name, List.of(), List.of());
  }

  public boolean tellsOfFoundName() {
    return tellsOfNoEvent() && kind.equals(FOUND_NAME);
  }

  /** Whether it tells of an actor whose class, or a supertype of that, has this name. */
  public boolean isOfActorClass(String written) {
    return (!kindClass.isEmpty() && TypeNames.matches(written, kindClass))
        || (type.isEmpty() && hasSupertype(written));
  }

  public boolean tellsOfRefusedMethod() {
    return tellsOfNoEvent() && kind.equals(REFUSED_METHOD);
  }

  public boolean tellsOfNoEvent() {
    return event == EventKind.STOP && !type.isEmpty();
  }

  /** Whether a rule that writes this type would match the message. */
  public boolean isA(String written) {
    return !type.isEmpty() && (TypeNames.matches(written, type) || hasSupertype(written));
  }

  private boolean hasSupertype(String written) {
    return supertypes.stream().anyMatch(name -> TypeNames.matches(written, name));
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.text(kind).text(kindClass).varint(event.ordinal()).text(type).texts(supertypes);
    out.varint(fields.size());
    fields.forEach(field -> out.text(field.path()).text(field.type()));
    return out.toArray();
  }

  public static Sighting decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Sighting(
        in.text(),
        in.text(),
        in.oneOf(EventKind.values()),
        in.text(),
        in.texts(),
        in.list(at -> new Field(at.text(), at.text())));
  }
}
