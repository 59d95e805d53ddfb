package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.code.Authors;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which sources may bring order from outside, as one that polls a table does. The elements of
 * the others are fixed, or come with a stamp, or are a crossing's.
 */
final class StreamSources {
  private static final String STAGES = "stream.impl.fusing.GraphStages$";

  private static final List<String> KNOWN =
      List.of(
          STAGES + "Future",
          STAGES + "Never",
          STAGES + "Repeat",
          "stream.impl.fusing.ArraySource",
          "stream.impl.fusing.Lazy",
          "stream.impl.fusing.RangeSource",
          "stream.impl.fusing.SubSource",
          "stream.impl.ActorRef",
          "stream.impl.BoundedSourceQueue",
          "stream.impl.EmptySource",
          "stream.impl.FailedSource",
          "stream.impl.LazySource",
          "stream.impl.MaybeSource",
          "stream.impl.QueueSource",
          "stream.impl.SetupSource",
          "stream.impl.io.ConnectionSource",
          "stream.scaladsl.BroadcastHub",
          "stream.scaladsl.MergeHub",
          "stream.scaladsl.PartitionHub",
          "stream.scaladsl.RestartWithBackoff",
          "kafka.",
          "persistence.");

  /** What a class of stage is, if it has no inlet. */
  private enum Kind {
    KNOWN,
    /** It is fixed, unless it holds a function that makes an iterator. */
    ELEMENTS,
    /** It holds such a function. */
    ITERATOR,
    /** It takes the elements of another stream, or of any library's publisher. */
    BOUNDARY,
    /** It calls a function for each element. */
    UNFOLD,
    OTHER
  }

  private static final ClassFacts<Kind> KINDS = ClassFacts.from(StreamSources::kindOf);
  private static final ClassFacts<List<Field>> FIELDS = ClassFacts.from(StreamSources::fieldsOf);

  private static final ClassFacts<Field> INLETS = ClassFacts.from(StreamSources::countOfInlets);

  private StreamSources() {}

  static boolean anyIsOutside(Object[] stages) {
    for (Object stage : stages) {
      int inlets =
          (Integer) Objects.requireNonNull(Reflect.read(INLETS.get(stage.getClass()), stage));
      if (inlets == 0 ? isOutside(stage) : appendsFromOutside(stage)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Pekko 2 runs no source for {@code concatLazy}, but a stage that takes the source's elements.
   */
  static boolean appendsFromOutside(Object stage) {
    String name = nameOf(stage);
    return name.startsWith("stream.impl.JavaStreamConcat")
        || (name.startsWith("stream.impl.IterableConcat")
            && !wasGiven(stage, "createIterator", StreamSources::isKnownFunction));
  }

  /** Whether a {@code flatMapMerge} takes a future's result itself, with no substream. */
  static boolean awaitsInnerFutures(Object stage) {
    return FIELDS.get(stage.getClass()).stream()
        .anyMatch(field -> field.getName().endsWith("pendingInflightSources"));
  }

  /** Whether a stream accepts connections. */
  static boolean anyListens(Object[] stages) {
    for (Object stage : stages) {
      if (nameOf(stage).startsWith("stream.impl.io.ConnectionSource")) {
        return true;
      }
    }
    return false;
  }

  /** Whether this stage, and each from there to an HTTP server, runs only HTTP's own functions. */
  static boolean isLastRoute(Object stage) {
    String name = nameOf(stage);
    if (name.startsWith(STAGES + "TerminationWatcher")
        || (name.startsWith("stream.impl.fusing.Map")
            && wasGiven(stage, "f", function -> nameOf(function).startsWith("http.")))) {
      Object[] ports = (Object[]) Reflect.call(stage, "portToConn");
      StreamPart next = ((StreamPart.Connection) ports[1]).causelineDownstream();
      return next != null && isLastRoute(next);
    }
    return name.startsWith("http.impl.engine.server.");
  }

  /** Whether a stream only gathers a batch for a journal's plugin, as the JDBC plugin's do. */
  static boolean fetchesForPlugin(Object[] stages) {
    return Stream.of(stages).anyMatch(stage -> nameOf(stage).startsWith("stream.impl.SeqStage"))
        && Stream.of(stages).anyMatch(stage -> wasGiven(stage, "f", StreamSources::isPlugins))
        && Stream.of(stages)
            .noneMatch(stage -> wasGiven(stage, "f", StreamSources::isApplications));
  }

  private static boolean isPlugins(Object function) {
    return nameOf(function).startsWith("persistence.") || wraps(function, StreamSources::isPlugins);
  }

  private static boolean isApplications(Object function) {
    return Authors.isApplication(function) || wraps(function, StreamSources::isApplications);
  }

  /** An operator's method may put the function that it is given in a lambda of its own. */
  private static boolean wraps(Object function, Predicate<Object> test) {
    return function.getClass().isHidden()
        && nameOf(function).startsWith("stream.")
        && holds(function, "", test);
  }

  /** Whether a stateful stage is a plain {@code mapConcat}, as in older frameworks. */
  static boolean isMapConcat(Object stage) {
    return nameOf(stage).startsWith("stream.impl.fusing.StatefulMapConcat$")
        && wasGiven(stage, "f", maker -> nameOf(maker).startsWith("stream.scaladsl.FlowOps$"));
  }

  /** Whether a stage may drop elements, or start afresh, after a failure. */
  static boolean isSupervised(Object logic) {
    Object deciders = Loaders.frameworksObject(logic.getClass(), "stream.Supervision");
    Object stopping = Reflect.call(deciders, "stoppingDecider");
    return Reflect.elements(Reflect.call(logic, "attributes", "attributeList")).stream()
        .filter(it -> it.getClass().getName().endsWith("$SupervisionStrategy"))
        .limit(1)
        .anyMatch(strategy -> Reflect.call(strategy, "decider") != stopping);
  }

  /** Whether this is the class of the nameless stage by which HTTP learns of a body's end. */
  static boolean watchesBody(Class<?> stage) {
    return Framework.nameOf(stage).startsWith("http.impl.util.StreamUtils$")
        && FIELDS.get(stage).stream()
            .filter(field -> field.getName().equals("$outer"))
            .flatMap(outer -> FIELDS.get(outer.getType()).stream())
            .anyMatch(field -> field.getName().contains("terminationPromise"));
  }

  /** Whether a boundary's output goes to another library, whose code then runs in the stream. */
  static boolean hasOutsideSubscriber(Object stage) {
    return holds(stage, "subscriber", it -> !nameOf(it).contains("$BatchingActorInputBoundary"));
  }

  /** Whether a stage that makes groups has put an element aside for the next one. */
  static boolean holdsPending(Object stage) {
    return FIELDS.get(stage.getClass()).stream()
        .anyMatch(
            field -> field.getName().endsWith("pending") && Reflect.read(field, stage) != null);
  }

  static boolean isOutside(Object source) {
    return switch (KINDS.get(source.getClass())) {
      case KNOWN -> false;
      case ELEMENTS -> wasGiven(source, "elem", StreamSources::makesIterator);
      case ITERATOR -> !wasGiven(source, "createIterator", StreamSources::isKnownFunction);
      case BOUNDARY -> holds(source, "publisher", publisher -> !isStreams(publisher));
      case UNFOLD -> !wasGiven(source, "f", StreamSources::isKnownFunction);
      case OTHER -> true;
    };
  }

  /** The same for a source whose elements a stage takes without running it. */
  static boolean isOutsideUnrun(Object source) {
    return nameOf(source).equals("stream.impl.JavaStreamSource")
        || holds(source, "createIterator", maker -> !isKnownFunction(maker))
        || holds(source, "elements", StreamSources::makesIterator);
  }

  /** The stage that feeds a boundary or a substream's source, or null if that cannot be told. */
  static @Nullable StreamStage stageBehind(Object source) {
    StreamStage[] found = {null};
    Predicate<Object> isStage =
        logic -> {
          if (logic instanceof StreamPart part
              && part.causelineFollowed() instanceof StreamStage it) {
            found[0] = it;
          }
          return found[0] != null;
        };
    Predicate<Object> callsStage = callback -> holds(callback, "$outer", isStage);
    boolean isFound =
        holds(source, "publisher", publisher -> holds(publisher, "boundary", isStage))
            || holds(source, "$outer", stage -> holds(stage, "externalCallback", callsStage));
    return isFound ? found[0] : null;
  }

  private static boolean makesIterator(Object elements) {
    return nameOf(elements).startsWith("stream.scaladsl.Source$")
        && holds(elements, "f", maker -> !isKnownFunction(maker));
  }

  /** One that repeats an element or reads a collection, or a journal's query. */
  private static boolean isKnownFunction(Object function) {
    String name = nameOf(function);
    return name.startsWith("stream.scaladsl.Source$")
        || name.startsWith("stream.scaladsl.FlowOps$")
        || name.startsWith("persistence.");
  }

  private static boolean isStreams(Object publisher) {
    String name = nameOf(publisher);
    return name.endsWith("$OutputBoundaryPublisher")
        || name.equals("stream.impl.ActorPublisher")
        || name.equals("stream.impl.FanoutPublisherBridgePublisher");
  }

  /** A running stage is an inner object of the one that the application made. */
  private static boolean wasGiven(Object source, String partOfName, Predicate<Object> test) {
    return holds(source, "$outer", made -> holds(made, partOfName, test));
  }

  private static boolean holds(Object holder, String partOfName, Predicate<Object> test) {
    for (Field field : FIELDS.get(holder.getClass())) {
      Object value = field.getName().contains(partOfName) ? Reflect.read(field, holder) : null;
      if (value != null && test.test(value)) {
        return true;
      }
    }
    return false;
  }

  private static String nameOf(Object value) {
    return Framework.nameOf(value.getClass());
  }

  private static Kind kindOf(Class<?> type) {
    String name = Framework.nameOf(type);
    if (name.startsWith(STAGES + "SingleSource")
        || name.startsWith("stream.impl.fusing.IterableSource")) {
      return Kind.ELEMENTS;
    } else if (name.startsWith("stream.impl.fusing.IteratorSource")) {
      return Kind.ITERATOR;
    } else if (name.endsWith("$BatchingActorInputBoundary")) {
      return Kind.BOUNDARY;
    } else if (name.startsWith("stream.impl.Unfold")) {
      return Kind.UNFOLD;
    }
    return Framework.startsWithAny(name, KNOWN) ? Kind.KNOWN : Kind.OTHER;
  }

  /** A stage's own methods may name classes that are missing, so they are never listed. */
  private static Field countOfInlets(Class<?> stage) {
    return Framework.nameOf(stage).equals("stream.stage.GraphStageLogic")
        ? fieldsOf(stage).stream()
            .filter(it -> it.getName().equals("inCount"))
            .findAny()
            .orElseThrow()
        : countOfInlets(stage.getSuperclass());
  }

  private static List<Field> fieldsOf(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
        .toList();
  }
}
