package io.causeline.recorder;

import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.fields.FieldPath;
import io.causeline.recorder.fields.Namesakes;
import io.causeline.recorder.fields.Supertypes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Shape;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Unrecorded;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Unrecorded} events of one role that a rule names all the same. Each leaves a record in
 * no order, which makes the monitors leave that rule unchecked at that time.
 */
public final class UnrecordedEvents {
  private final RoleReader role;

  @SuppressWarnings("unchecked")
  private final ClassTable<Reading>[] byEvent =
      Stream.generate(ClassTable::new).limit(EventKind.values().length).toArray(ClassTable[]::new);

  private final ClassTable<ClassTable<Reading>> byEnvelope = new ClassTable<>();

  UnrecordedEvents(RoleReader role) {
    this.role = role;
  }

  /** How the stand-in records such an event. It is watched only if a rule names the event. */
  public Reading reading(ActorState standIn, EventKind event, Class<?> type) {
    ClassTable<Reading> table = byEvent[event.ordinal()];
    Reading known = table.get(type);
    return known != null ? known : table.put(type, learn(standIn, event, type));
  }

  @DontInline
  private Reading learn(ActorState standIn, EventKind event, Class<?> type) {
    List<String> ancestry = Supertypes.namesOf(type);
    Unrecorded why = Unrecorded.of(event, ancestry);
    if (why == null) {
      return role.bare;
    }
    List<String> names = namesOf(type, why);
    List<String> types =
        role.captures(event, null, role.kindOpen).stream()
            .filter(capture -> names(capture, type, names))
            .flatMap(capture -> spellings(capture, type).stream())
            .distinct()
            .toList();
    return standIn(standIn, event, why.cause, types);
  }

  private Reading standIn(ActorState standIn, EventKind event, String cause, List<String> types) {
    Shape shape = new Shape(cause, types, List.of(), role.appliedPlan.plan.version());
    return types.isEmpty()
        ? role.bare
        : Reading.withoutFields(role.appliedPlan.readerOf(standIn), true, shape.standingFor(event));
  }

  /** The same for the send of a message that a relay has taken out of one of the application's. */
  public Reading ofExtracted(ActorState standIn, Class<?> envelope, Class<?> type) {
    ClassTable<Reading> table = byEnvelope.get(envelope);
    table = table != null ? table : byEnvelope.put(envelope, new ClassTable<>());
    Reading known = table.get(type);
    return known != null ? known : table.put(type, learnExtracted(standIn, envelope, type));
  }

  /** The sender is not known here. A name that fits the envelope too has that one's send. */
  @DontInline
  private Reading learnExtracted(ActorState standIn, Class<?> envelope, Class<?> type) {
    AppliedPlan applied = role.appliedPlan;
    List<String> types =
        applied.plan.captures().stream()
            .filter(capture -> capture.event() == EventKind.SEND)
            .flatMap(capture -> Stream.ofNullable(capture.type()))
            .distinct()
            .filter(written -> applied.means(written, type, role.role) != Namesakes.Fit.NO)
            .filter(written -> applied.means(written, envelope, role.role) == Namesakes.Fit.NO)
            .map(Shape::unrecorded)
            .toList();
    String cause = Shape.sentInside(applied.nameOnly(envelope).name());
    return standIn(standIn, EventKind.SEND, cause, types);
  }

  /** How many of the plan's captures may name such an event of this class, for some role. */
  static int countCaptures(CapturePlan plan, Class<?> type) {
    List<String> ancestry = Supertypes.namesOf(type);
    int count = 0;
    for (EventKind event : EventKind.values()) {
      Unrecorded why = Unrecorded.of(event, ancestry);
      List<String> names = why == null ? List.of() : namesOf(type, why);
      for (CapturePlan.Capture capture : plan.captures()) {
        count += capture.event() == event && isAmong(capture.type(), names) ? 1 : 0;
      }
    }
    return count;
  }

  private static List<String> namesOf(Class<?> type, Unrecorded why) {
    // Every marker of the framework's is in that group, though applications' messages have them.
    return why == Unrecorded.FRAMEWORKS_LETTER
        ? List.of(type.getName())
        : Supertypes.of(type).stream()
            .filter(ancestor -> why.has(Supertypes.namesOf(ancestor)))
            .map(Class::getName)
            .toList();
  }

  private static boolean isAmong(@Nullable String written, List<String> names) {
    return written != null && names.stream().anyMatch(name -> TypeNames.matches(written, name));
  }

  /** A simple name with other fields may mean another service's class. The monitors can tell. */
  private static List<String> spellings(CapturePlan.Capture capture, Class<?> type) {
    String written = String.valueOf(capture.type());
    List<String> unlessOwn =
        capture.fields().stream()
            .filter(path -> !written.contains(".") && FieldPath.isAbsent(type, path))
            .map(path -> Shape.unrecordedUnlessOwn(written, path))
            .toList();
    return unlessOwn.isEmpty() ? List.of(Shape.unrecorded(written)) : unlessOwn;
  }

  /** A wide name such as {@code Object} means only what is recorded. */
  private boolean names(CapturePlan.Capture capture, Class<?> type, List<String> names) {
    String written = capture.type();
    // A typed actor's signal of that name is recorded as the classic message.
    return written != null
        && !written.equals("Terminated")
        && isAmong(written, names)
        && role.appliedPlan.means(written, type, role.role) == Namesakes.Fit.YES;
  }
}
