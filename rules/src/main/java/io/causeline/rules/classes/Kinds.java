package io.causeline.rules.classes;

import io.causeline.rules.classes.Code.Body;
import io.causeline.rules.classes.Code.Call;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out from the application's code whether an agent would give any actor a certain kind. */
public final class Kinds {
  private static final String DAEMON = "sharded-daemon-process-";
  private static final Pattern ACTOR_CLASS =
      Pattern.compile("(actor|persistence)\\..*(Actor|Behavior|FSM|Stash|Timers)\\w*");
  private static final Pattern GIVES_BEHAVIOR = Pattern.compile(".*\\)L.*Behavior[^/]*;");
  private static final Pattern TAKES_FUNCTION =
      Pattern.compile("\\(.*Function.*\\).*|.*/function/.*");
  private static final int DELEGATIONS_MAX = 8;

  private final ClassIndex classes;

  public Kinds(ClassIndex classes) {
    this.classes = classes;
  }

  /** Why no actor has this kind; empty if one may. */
  public Optional<String> obstacle(String kind) {
    List<ClassInfo> named =
        application().filter(it -> ClassIndex.simpleName(it).equals(kind)).toList();
    if (named.stream().anyMatch(this::holdsActorClass)) {
      return Optional.empty();
    }
    List<ClassInfo> authors = named.stream().filter(this::writesBehavior).toList();
    List<String> wrappers = authors.stream().flatMap(it -> wrapperOf(it).stream()).toList();
    if (wrappers.size() < authors.size() || mayBeEntityType(kind, !named.isEmpty())) {
      return Optional.empty();
    }
    String declare = "; declare it by name or path, as in: actor " + kind + " = name \"...\"";
    if (!wrappers.isEmpty()) {
      String wrapper = wrappers.get(0);
      return Optional.of(
          "the behavior of '%s' is wrapped by %s, so its actors have the kind '%s'%s"
              .formatted(kind, wrapper, wrapper, declare));
    } else if (textsBeside("cluster.sharding.typed.", "ShardedDaemonProcess").contains(kind)) {
      return Optional.of("a sharded daemon process has the kind \"" + DAEMON + kind + "\"");
    }
    return Optional.of(
        named.isEmpty()
            ? "no class or entity type is named '" + kind + "'"
            : "'" + kind + "' is no actor's class, and no behavior is written in it" + declare);
  }

  /** What a misspelt kind may have been meant to be. */
  public Set<String> candidates() {
    Set<String> names = new HashSet<>(textsBeside("cluster.sharding.", ""));
    application().forEach(type -> names.add(ClassIndex.simpleName(type)));
    return names;
  }

  /** An entity type is a text that the code holds somewhere, or is taken from a class's name. */
  private boolean mayBeEntityType(String kind, boolean namesClass) {
    if (kind.startsWith(DAEMON)) {
      return holdsText(kind.substring(DAEMON.length()));
    }
    List<Body> sharding = bodiesCalling("cluster.sharding.", "(EntityTypeKey|ClusterSharding)");
    boolean byClassName =
        namesClass
            && sharding.stream()
                .flatMap(body -> body.calls().stream())
                .anyMatch(call -> call.name().equals("getSimpleName"));
    boolean onlyDaemon =
        textsBeside("cluster.sharding.typed.", "ShardedDaemonProcess").contains(kind)
            && sharding.stream().noneMatch(body -> body.texts().contains(kind));
    return byClassName || (!sharding.isEmpty() && !onlyDaemon && holdsText(kind));
  }

  /** Every case class holds its own name, to print it. */
  private boolean holdsText(String text) {
    return application()
        .flatMap(type -> classes.code(type).bodies().stream())
        .filter(body -> body.texts().contains(text))
        .anyMatch(body -> !body.self().name().matches("(productPrefix|toString)(\\$extension)?"));
  }

  private Set<String> textsBeside(String inPackage, String owner) {
    return bodiesCalling(inPackage, owner).stream()
        .flatMap(body -> body.texts().stream())
        .collect(Collectors.toSet());
  }

  private List<Body> bodiesCalling(String inPackage, String owner) {
    Pattern wanted = Pattern.compile(Pattern.quote(inPackage) + ".*" + owner + "\\$?");
    return application()
        .flatMap(type -> classes.code(type).bodies().stream())
        .filter(
            body ->
                body.calls().stream()
                    .filter(call -> call.owner().contains(inPackage))
                    .map(call -> TypeNames.belowRoot(call.owner()))
                    .anyMatch(name -> !name.isEmpty() && wanted.matcher(name).matches()))
        .toList();
  }

  /** An anonymous actor has the kind of the class that it stands in, or that it extends. */
  private boolean holdsActorClass(ClassInfo type) {
    Pattern anonymous = Pattern.compile(Pattern.quote(type.getName()) + "\\$*(anon\\$)?\\d+");
    return application()
        .filter(it -> it.equals(type) || anonymous.matcher(it.getName()).matches())
        .anyMatch(this::mayBeActorClass);
  }

  private boolean mayBeActorClass(ClassInfo type) {
    boolean unseenParent =
        type.getSuperclasses().stream()
            .anyMatch(
                parent ->
                    parent.isExternalClass()
                        && ClassIndex.isApplication(parent)
                        && ClassIndex.inJdk(parent.getName()) == null);
    boolean madeAsItself =
        !type.isAbstract() || classes.concrete(type).anyMatch(ClassInfo::isAnonymousInnerClass);
    return madeAsItself
        && (unseenParent
            || ClassIndex.supertypes(type)
                .anyMatch(name -> ACTOR_CLASS.matcher(TypeNames.belowRoot(name)).matches()));
  }

  private boolean writesBehavior(ClassInfo type) {
    // A function that is handed to a helper which only passes it on still names the actor.
    return classes.code(type).bodies().stream()
        .anyMatch(
            body -> body.makesFunction() && body.calls().stream().anyMatch(Kinds::givesBehavior));
  }

  /** The class that wraps every behavior which this one hands out, if there is one. */
  private Optional<String> wrapperOf(ClassInfo type) {
    List<Body> bodies = classes.code(type).bodies();
    List<String> wrappers = new ArrayList<>();
    for (Body body : bodies) {
      boolean calledHere =
          bodies.stream()
              .anyMatch(other -> !other.equals(body) && other.calls().contains(body.self()));
      if (!body.generated() && !calledHere) {
        Call outermost = outermost(body, type, DELEGATIONS_MAX);
        if (outermost != null && isFactory(outermost)) {
          return Optional.empty();
        } else if (outermost != null) {
          wrappers.add(TypeNames.simpleName(outermost.owner()));
        }
      }
    }
    return wrappers.stream().findFirst();
  }

  /** Arguments are made first, so the last call that makes a behavior is the outermost. */
  private @Nullable Call outermost(Body body, ClassInfo type, int depthLeft) {
    Call last = null;
    for (Call call : body.calls()) {
      if (isFactory(call) || isWrapper(call, type)) {
        last = call;
      } else if (depthLeft > 0 && givesBehavior(call) && call.owner().equals(type.getName())) {
        Call inner = bodyOf(call).map(it -> outermost(it, type, depthLeft - 1)).orElse(null);
        last = inner == null ? last : inner;
      }
    }
    return last;
  }

  /** Whether the framework makes a behavior of the caller's function. */
  private static boolean isFactory(Call call) {
    return !TypeNames.belowRoot(call.owner()).isEmpty()
        && givesBehavior(call)
        && TAKES_FUNCTION.matcher(call.descriptor()).matches();
  }

  /** Whether another class puts a function of its own around what the caller gives it. */
  private boolean isWrapper(Call call, ClassInfo caller) {
    String parameters = call.descriptor().substring(0, call.descriptor().indexOf(')'));
    return givesBehavior(call)
        && !TypeNames.simpleName(call.owner()).equals(ClassIndex.simpleName(caller))
        && TypeNames.belowRoot(call.owner()).isEmpty()
        && (parameters.contains("Behavior;") || TAKES_FUNCTION.matcher(call.descriptor()).matches())
        && bodyOf(call)
            .filter(
                body -> body.makesFunction() && body.calls().stream().anyMatch(Kinds::isFactory))
            .isPresent();
  }

  private static boolean givesBehavior(Call call) {
    return GIVES_BEHAVIOR.matcher(call.descriptor()).matches();
  }

  private Optional<Body> bodyOf(Call call) {
    return Stream.ofNullable(classes.find(call.owner()))
        .flatMap(type -> classes.code(type).bodies().stream())
        .filter(body -> body.self().equals(call))
        .findFirst();
  }

  private Stream<ClassInfo> application() {
    return classes.all().filter(ClassIndex::isApplication);
  }
}
