package io.causeline.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message class as one version of the plan reads it. Writers tell shapes apart by identity, so
 * keep one instance of each.
 *
 * @param name the class's simple name, or a built-in message's name in parentheses
 * @param types the plan's type names, as rules spell them, that the class matches; empty where the
 *     event is one that no rule names. One that it may or may not match is {@link #inDoubt}
 * @param fields the paths of the values that follow each record of this shape. A field that the
 *     class does not have is left out
 * @param standsFor null, unless the records are no real sends. What is persisted or left unhandled
 *     is recorded as a send that nobody receives, since it has the same place in the order
 */
public record Shape(
    String name,
    List<String> types,
    List<String> fields,
    int planVersion,
    @Nullable EventKind standsFor,
    Source source,
    Mark mark) {
  private static final String SENT_INSIDE = "it was sent inside ";

  /**
   * Where in the application's code an event happened, as {@code File.scala:41}.
   *
   * @param lines if exact, its own, and then any that has called the helper in which that is
   * @param exact false only from older agents, if the lines are those of earlier events of the same
   *     kind and class
   */
  public record Source(List<String> lines, boolean exact) {
    public static final Source UNKNOWN = new Source(List.of(), false);
  }

  /** See {@link #ofCase}. */
  public static final String CASE = "case";

  /** Among the {@link #types} of an agent that reads no collection. No rule can spell it. */
  public static final String NO_COLLECTIONS = unrecorded(Elements.EACH);

  private static final String BEHIND = "(behind ";

  public Shape(String name, List<String> types, List<String> fields, int planVersion) {
    this(name, types, fields, planVersion, null, Source.UNKNOWN, Mark.NONE);
  }

  public Shape standingFor(EventKind event) {
    return new Shape(name, types, fields, planVersion, event, source, mark);
  }

  public Shape from(Source where) {
    return new Shape(name, types, fields, planVersion, standsFor, where, mark);
  }

  /** How {@link #types} has a name that may mean another class. No rule can spell it so. */
  public static String inDoubt(String type) {
    return type + "?";
  }

  /** The name of a send that is not recorded, since an envelope of the application's hid it. */
  public static String sentInside(String envelope) {
    return SENT_INSIDE + envelope + ", so name that, or the receive";
  }

  /** Such a send shows only when its envelope is opened, which may be much later. */
  public boolean wasSentInside() {
    return name.startsWith(SENT_INSIDE);
  }

  /**
   * How {@link #types} has a name whose event is {@link Unrecorded}. The record then only says that
   * such an event happened, to some actor, and the shape's name is the cause.
   */
  public static String unrecorded(String type) {
    return type + "!";
  }

  /**
   * How {@link #types} has the name of a case of a Scala 3 enum. The cases with no parameters share
   * a class, so the field {@link #CASE} tells whether a record is of this one.
   */
  public static String ofCase(String type) {
    return type + "=";
  }

  /**
   * As {@link #unrecorded}, where the name may mean the application's class, as rules read this
   * other field.
   */
  public static String unrecordedUnlessOwn(String type, String absentField) {
    return unrecorded(inDoubt(type)) + absentField;
  }

  /** The field that {@link #unrecordedUnlessOwn} was given for this name; null if it was not. */
  public @Nullable String absentFieldOf(String type) {
    String start = unrecordedUnlessOwn(type, "");
    return types.stream()
        .filter(it -> it.startsWith(start))
        .map(it -> it.substring(start.length()))
        .findFirst()
        .orElse(null);
  }

  /** Whether the class is known not to have a field that the plan asks for. */
  public boolean lacks(String path) {
    return !fields.contains(path) && !(Elements.areReadBy(path) && types.contains(NO_COLLECTIONS));
  }

  public static Shape builtIn(String name) {
    return new Shape("(" + name + ")", List.of(), List.of(), 0);
  }

  /** For the aside which says that an element's causes are unknown, because of this stage. */
  public static Shape behind(String stage) {
    return new Shape(BEHIND + stage + ")", List.of(), List.of(), 0);
  }

  /** The stage that {@link #behind} was given; null for any other shape. */
  public @Nullable String unfollowedStage() {
    return name.startsWith(BEHIND) ? name.substring(BEHIND.length(), name.length() - 1) : null;
  }

  public void write(ByteWriter out) {
    out.text(name).texts(types).texts(fields).varint(planVersion);
    // Every batch repeats its shapes, and most have nothing more to say.
    if (standsFor != null || !source.lines().isEmpty() || mark != Mark.NONE) {
      out.varint(standsFor == null ? 0 : standsFor.ordinal());
      out.texts(source.lines()).int8(source.exact() ? 1 : 0);
    }
    if (mark != Mark.NONE) {
      out.varint(mark.ordinal());
    }
  }

  /** The shape must be the last thing in the input. */
  public static Shape read(ByteReader in) {
    Shape shape = new Shape(in.text(), in.texts(), in.texts(), in.count());
    if (in.remaining() == 0) {
      return OldFormats.marked(shape);
    }
    EventKind event = in.oneOf(EventKind.values());
    return new Shape(
        shape.name,
        shape.types,
        shape.fields,
        shape.planVersion,
        event == EventKind.SEND ? null : event,
        new Source(in.texts(), in.int8() != 0),
        in.remaining() == 0 ? Mark.NONE : in.oneOf(Mark.values()));
  }
}
