package io.causeline.agent.trace;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The classes that may have been given an actor or its stash: those on the stack, and each helper
 * that they call and that names a stash or one of them. What other actors stash is their own.
 */
final class Circle {
  /** They are read into the application's heap, while its records wait. */
  private static final int MEMBERS_MAX = 200;

  private static final List<String> STASH_MAKERS =
      List.of("withStash", "EventSourcedBehavior", "DurableStateBehavior");

  private final HandlersCode code;
  private final Set<Class<?>> members = new LinkedHashSet<>();

  /** The classes that members call, and that have shown no tie to them so far. */
  private final Set<String> called = new LinkedHashSet<>();

  private Circle(HandlersCode code) {
    this.code = code;
  }

  static List<Class<?>> around(HandlersCode code) {
    return new Circle(code).find();
  }

  private List<Class<?>> find() {
    add(code.nestedOnStack().stream());
    // The handler may be one that the actor's class has inherited.
    add(
        code.onStack()
            .filter(this::hasOwnStash)
            .filter(this::isLowestOnStack)
            .flatMap(code::subclassesOf));
    if (members.stream().noneMatch(this::hasOwnStash)
        && members.stream().anyMatch(it -> code.textOf(it).contains("StashBuffer"))) {
      add(code.inHandlersPackage().filter(this::makesStashForHandler));
    }
    for (int size = 0; size < members.size() && members.size() < MEMBERS_MAX; ) {
      size = members.size();
      List<String> tied = called.stream().filter(this::isTied).toList();
      tied.forEach(called::remove);
      add(
          tied.stream()
              .<Class<?>>map(code::load)
              .filter(Objects::nonNull)
              .filter(helper -> code.nestOf(helper).noneMatch(this::hasOwnStash)));
    }
    return List.copyOf(members);
  }

  /** Adds these, with the classes that they extend and nest. */
  private void add(Stream<Class<?>> types) {
    for (Class<?> type : types.flatMap(HandlersCode::ancestors).distinct().toList()) {
      if (!members.contains(type) && code.isRead(type)) {
        code.stepsOf(code.nestOf(type).filter(members::add).toList())
            .flatMap(step -> step instanceof MethodInsnNode call ? Stream.of(call.owner) : null)
            .filter(owner -> HandlersCode.mayBeOwn(owner.replace('/', '.')))
            .forEach(called::add);
      }
    }
  }

  private boolean isLowestOnStack(Class<?> type) {
    return code.onStack().noneMatch(other -> other != type && type.isAssignableFrom(other));
  }

  private boolean makesStashForHandler(Class<?> type) {
    return code.textOf(type).contains("withStash") && code.namesClassOnStack(type);
  }

  private boolean isTied(String helper) {
    String text = code.textOf(helper);
    return text.contains("stash")
        || members.stream().anyMatch(member -> HandlersCode.names(text, member));
  }

  private boolean hasOwnStash(Class<?> type) {
    return Framework.isA(type, "actor.StashSupport")
        || STASH_MAKERS.stream().anyMatch(code.textOf(type)::contains);
  }
}
