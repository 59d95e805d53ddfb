package io.causeline.replay;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.TypeNames;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a capture plan to described actors and messages, as an agent does to real ones. */
final class PlanReader {
  private record Shapes(List<Capture> captures, Shape watched, Shape plain) {}

  private final CapturePlan plan;
  private final Set<String> ownClasses;
  private final Map<Message.Type, Shapes> shapes = new HashMap<>();
  private final Map<Role, Role> roles = new HashMap<>();

  PlanReader(CapturePlan plan, Set<String> ownClasses) {
    this.plan = plan;
    this.ownClasses = ownClasses;
  }

  Role role(ActorClass actor, String name) {
    Set<String> kinds = new LinkedHashSet<>(List.of(actor.kind()));
    for (CapturePlan.Kind declared : plan.kinds()) {
      if (declared.fits(name, () -> actor.parentPath() + "/" + name, List.of(actor.className()))) {
        kinds.add(declared.name());
      }
    }
    Role.Nature nature = actor.entity() ? Role.Nature.ENTITY : Role.Nature.PLAIN;
    Role role =
        new Role(actor.kind(), List.copyOf(kinds), actor.className(), nature, plan.version());
    return roles.computeIfAbsent(role, first -> first);
  }

  /** The shape has types only if some rule names this event. */
  Shape shape(Message.Type type, @Nullable EventKind event, Role role) {
    Shapes known = shapes.computeIfAbsent(type, this::read);
    for (Capture capture : known.captures()) {
      if (capture.event() == event
          && (capture.actorKind() == null || role.kinds().contains(capture.actorKind()))) {
        return known.watched();
      }
    }
    return known.plain();
  }

  private Shapes read(Message.Type type) {
    List<Capture> captures = plan.captures().stream().filter(c -> names(c.type(), type)).toList();
    List<String> shown = plan.shown().stream().filter(type.fields()::contains).toList();
    Set<String> fields = new LinkedHashSet<>();
    captures.forEach(capture -> fields.addAll(capture.fields()));
    fields.retainAll(type.fields());
    fields.addAll(shown);
    List<String> types = captures.stream().map(Capture::type).distinct().toList();
    String name = TypeNames.simpleName(type.classNames().get(0));
    return new Shapes(
        captures,
        new Shape(name, types, List.copyOf(fields), plan.version()),
        new Shape(name, List.of(), shown, plan.version()));
  }

  private boolean names(@Nullable String written, Message.Type type) {
    return written != null
        && type.classNames().stream()
            .anyMatch(name -> TypeNames.matches(written, name, ownClasses));
  }
}
