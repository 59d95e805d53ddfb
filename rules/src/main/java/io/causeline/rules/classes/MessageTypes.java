package io.causeline.rules.classes;

import io.causeline.wire.EventKind;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Unrecorded;
import io.github.classgraph.ClassInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows the classes that exist, but that no rule ever sees as a message. */
public final class MessageTypes {
  /** The framework's types whose first argument is something that is sent. */
  private static final String CARRIERS =
      ".*[.$](ActorRef|RecipientRef|EntityRef|Behavior|AbstractBehavior|ActorContext|StatusReply"
          + "|EntityTypeKey|ServiceKey|Command|Publish|Subscribe)";

  private final ClassIndex classes;
  private final Set<String> persisted = new HashSet<>();
  private final Set<String> sent = new HashSet<>();
  private boolean scanned;

  public MessageTypes(ClassIndex classes) {
    this.classes = classes;
  }

  /** Why this name matches no such event; empty if it may. */
  public Optional<String> obstacle(String written, EventKind event) {
    List<ClassInfo> instances = classes.instancesOf(written);
    List<ClassInfo> named = classes.named(written);
    List<ClassInfo> likely = instances.stream().filter(MessageTypes::isLikelyMeant).toList();
    Unrecorded unseen = unrecorded(likely.isEmpty() ? instances : likely, event);
    if (unseen != null) {
      return Optional.of("'" + written + "' never matches: " + unseen.cause);
    } else if (event == EventKind.PERSIST) {
      return Optional.empty();
    } else if (instances.stream().allMatch(MessageTypes::isExtractor)) {
      return Optional.of("'" + written + "' is an extractor, and no message has it as its class");
    }
    String inFull = named.get(0).getName().replaceFirst("\\$$", "").replace('$', '.');
    if (!written.equals(inFull) && instances.stream().allMatch(this::isOnlyPersisted)) {
      return Optional.of(
          "'%s' is a persisted event, so write 'persists'; if it is also sent, write '%s'"
              .formatted(written, inFull));
    }
    return Optional.empty();
  }

  /** Whether the application has no class of this name. */
  public boolean isNotOwn(String written) {
    return classes.named(written).stream().noneMatch(ClassIndex::isApplication);
  }

  /** Whether only the framework's inner workings have a class of this name. */
  public boolean isInternal(String written) {
    return !written.contains(".")
        && classes.named(written).stream()
            .map(type -> TypeNames.belowRoot(type.getName()))
            .allMatch(
                name ->
                    !name.isEmpty() && !name.matches("(actor\\.(typed\\.)?|pattern\\.)?\\w+\\$?"));
  }

  /** Null if the event is recorded for any of these classes. */
  private static @Nullable Unrecorded unrecorded(List<ClassInfo> instances, EventKind event) {
    Unrecorded found = null;
    for (ClassInfo type : instances) {
      Unrecorded why = Unrecorded.of(event, ClassIndex.supertypes(type).toList());
      if (why == null && !isExtractor(type)) {
        return null;
      }
      found = found == null ? why : found;
    }
    return found;
  }

  /** The framework's best-known messages have namesakes deep inside it, as in its protobufs. */
  private static boolean isLikelyMeant(ClassInfo type) {
    return ClassIndex.isApplication(type)
        || Unrecorded.WRAPPER.has(ClassIndex.supertypes(type).toList())
        || TypeNames.belowRoot(type.getName())
            .matches("((actor|pattern|persistence)\\.(typed\\.|Status\\$)?)?\\w+\\$?");
  }

  private static boolean isExtractor(ClassInfo type) {
    return type.getName().endsWith("$") && type.hasDeclaredMethod("unapply");
  }

  private boolean isOnlyPersisted(ClassInfo type) {
    if (!scanned) {
      scanned = true;
      classes
          .all()
          .filter(ClassIndex::isApplication)
          .flatMap(MessageTypes::typesIn)
          .forEach(this::note);
    }
    return ClassIndex.supertypes(type).anyMatch(persisted::contains)
        && ClassIndex.supertypes(type).noneMatch(sent::contains);
  }

  private void note(Type type) {
    String name = TypeNames.belowRoot(type.name());
    if (name.matches("persistence\\.typed\\.\\w+dsl\\.EventSourcedBehavior\\w*")) {
      sent.add(type.argument(0).name());
      persisted.add(type.argument(1).name());
    } else if (name.matches("persistence\\.typed\\.\\w+dsl\\.(Reply)?Effect(Builder)?")) {
      persisted.add(type.argument(0).name());
    } else if (name.matches(CARRIERS)) {
      sent.add(type.argument(0).name());
    }
    type.arguments().forEach(this::note);
  }

  private static Stream<Type> typesIn(ClassInfo type) {
    Stream.Builder<Type> types = Stream.builder();
    if (namesFramework(type.getTypeSignatureStr())) {
      types.add(Type.of(type.getTypeSignature().getSuperclassSignature()));
    }
    for (var field : type.getDeclaredFieldInfo()) {
      if (namesFramework(field.getTypeSignatureStr())) {
        types.add(Type.of(field.getTypeSignature()));
      }
    }
    for (var method : type.getDeclaredMethodAndConstructorInfo()) {
      if (namesFramework(method.getTypeSignatureStr())) {
        types.add(Type.of(method.getTypeSignature().getResultType()));
        Stream.of(method.getParameterInfo())
            .forEach(it -> types.add(Type.of(it.getTypeSignature())));
      }
    }
    return types.build();
  }

  private static boolean namesFramework(@Nullable String signature) {
    return signature != null && (signature.contains("/pekko/") || signature.contains("Lakka/"));
  }
}
