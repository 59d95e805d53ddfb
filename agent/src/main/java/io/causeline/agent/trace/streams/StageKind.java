package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import java.util.regex.Pattern;

/**
 * How what a stream's stage gives out is related to what it has taken. Each kind lists the
 * framework's stages, by the classes that enclose their logic.
 */
enum StageKind {
  /** Whatever it does after it has taken an element, from an inlet or a buffer, is for that one. */
  PASSES(
      """
      Map Collect CollectFirst CollectWhile Take TakeWhile TakeWithin Drop DropWhile DropWithin
      DropRepeated Log LogWithMarker LimitWeighted MapError Recover RecoverWith Watch DoOnFirst
      DoOnCancel ZipWithIndex ZipWithIndexJava Buffer Delay Timers KillSwitches SharedKillSwitch
      GraphStages.(Identity|Detacher|MonitorFlow) CoupledTerminationBidi
      Merge MergePreferred MergePrioritized Interleave Concat OrElse
      Broadcast Balance UnzipWith[0-9]+ MergeHub BroadcastHub PartitionHub BoundedSourceQueueStage
      FailedConcat Switch FutureFlow SetupFlowStage SetupSourceStage LazySource
      RestartWithBackoff(Source|Flow|Sink) GraphStages.FutureFlattenSource
      QueueSink FastForwardingFilter
      HttpEntity.Limitable StreamUtils.DelayCancellationStage \\S*OneHundredContinueStage
      (External)?(Plain|Committable|Transactional)(Sub)?Source(StageLogic)?
      (Transactional)?SourceWithOffsetContext
      (DefaultProducer|TransactionalProducer|CommittingProducerSink)StageLogic"""),
  /** It passes elements and their end to another of the framework's streams. */
  FORWARDS("SubSink ActorGraphInterpreter.ActorOutputBoundary"),
  /** It passes elements on, or is a sink. What it does at its input's end comes of them all. */
  CONCLUDES(
      """
      GraphStages.(TerminationWatcher|IgnoreSink) ActorRefSinkStage TakeLastStage
      CountSink"""),
  /** Its result is its first element, or else its input's end. */
  TAKES_FIRST("HeadOptionStage"),

  /** It sends an actor each element, and at last the end, when that has answered the one before. */
  AWAITS_ANSWERS("ActorRefBackpressureSinkStage"),

  /** It passes elements on, and then gives out some that are as a fixed source's. */
  APPENDS("(Single|Iterable|Repeat)Concat"),
  /** It keeps its latest element, or the parts of that, until they are asked for. */
  HOLDS("Filter MapConcat Expand Throttle Partition WireTap"),
  /** It keeps the first element of each substream, and its latest. */
  SPLITS("GroupBy Split"),
  /** What it does for an element may be for earlier ones too. */
  KEEPS_STATE("StatefulMap StatefulMapConcat FlatMapPrefix LazySink"),
  /** What it does for an element is for all earlier ones too. A callback may bring a result. */
  ACCUMULATES("Scan ScanAsync"),
  /** It gives out its latest elements as a sequence. */
  SLIDES("Sliding"),
  /** It gives out its first elements as a group, and passes the others to a substream. */
  PREFIXES("PrefixAndTail"),
  /** It takes one element of each inlet at once. */
  ZIPS("ZipWith([0-9]+|N)"),
  /** It gives out all that it has taken since it last did, but for one that is left pending. */
  GROUPS("GroupedWeighted GroupedWeightedWithin Batch"),
  /** It gathers its elements into one result, which its input's end causes too. */
  FOLDS("Fold Reduce SeqStage ToStrict"),
  /** The same, and a future's callback brings each result on the way. */
  FOLDS_FUTURES("FoldAsync"),
  /** It passes elements on, and waits for a future of each. */
  AWAITS("MapAsync"),
  /** The same, and each future's callback brings it the result. */
  AWAITS_CALLBACK("MapAsyncUnordered"),
  /** It gives out the elements of the first source in its buffer, which may be a future. */
  CONCATENATES("FlattenConcat"),
  /** It passes on the elements of its inner sources. In Pekko 2, a callback brings a future's. */
  FLATTENS("FlattenMerge"),
  /** A callback or a message brings it each element. */
  RECEIVES("QueueSource ActorRefSource ActorRefBackpressureSource SubSource MaybeSource"),
  /** It queues the elements that come over an asynchronous boundary. */
  BOUNDARY("ActorGraphInterpreter.BatchingActorInputBoundary"),
  /** Whoever ran the stream has caused its elements. */
  FIXED("(Iterable|Iterator|Array|Range|LazySingle|Empty)Source GraphStages.(Single|Repeat)Source"),
  /** The same, together with whoever completes its future. */
  FUTURE("LazyFutureSource GraphStages.FutureSource"),
  /** Any other stage. The causes of all that it does are unknown. */
  UNKNOWN("");

  private static final String PACKAGES =
      "(stream(\\.impl(\\.fusing)?|\\.scaladsl)?|(kafka|persistence\\.typed)\\.internal"
          + "|http\\.(impl\\.(util|engine\\.server)|scaladsl\\.model))\\.";

  private static final ClassFacts<StageKind> KINDS = ClassFacts.from(StageKind::ofClass);

  private static final ClassFacts<Boolean> DIVIDES = among("Partition|Balance|WireTap");
  private static final ClassFacts<Boolean> REPLACES = among("OrElse|RecoverWith");

  private static final ClassFacts<Boolean> ENDS_EARLY =
      among("HeadOptionStage|Take|TakeWhile|CollectFirst|CollectWhile");
  private static final ClassFacts<Boolean> SUBSTREAMS_SINK = among("SubSink");
  private static final ClassFacts<Boolean> MIXES =
      among("Merge\\w*|Interleave|Concat|OrElse|Zip\\w*");
  private static final ClassFacts<Boolean> SUBSTREAMS_SOURCE = among("SubSource");

  private final Pattern classes;

  StageKind(String names) {
    classes = Pattern.compile(PACKAGES + "(" + names.replaceAll("\\s+", "|") + ")(\\$.*)?");
  }

  static StageKind of(Object logic) {
    StageKind kind = KINDS.get(logic.getClass());
    return switch (kind) {
      case FIXED, BOUNDARY -> StreamSources.isOutside(logic) ? UNKNOWN : kind;
      case APPENDS -> StreamSources.appendsFromOutside(logic) ? UNKNOWN : kind;
      case FLATTENS -> StreamSources.awaitsInnerFutures(logic) ? kind : PASSES;
      case KEEPS_STATE -> StreamSources.isMapConcat(logic) ? HOLDS : kind;
      case ACCUMULATES -> StreamSources.isSupervised(logic) ? KEEPS_STATE : kind;
      default -> kind;
    };
  }

  /** Whether an outlet's end may have waited for elements that left by another. */
  static boolean divides(Object logic) {
    return DIVIDES.get(logic.getClass());
  }

  /** Whether it may give out another source's elements only because of how its input has ended. */
  static boolean replaces(Object logic) {
    return REPLACES.get(logic.getClass());
  }

  static boolean endsEarly(Object logic) {
    return ENDS_EARLY.get(logic.getClass());
  }

  static boolean isSubstreamsSink(Object logic) {
    return SUBSTREAMS_SINK.get(logic.getClass());
  }

  static boolean mixes(Object logic) {
    return MIXES.get(logic.getClass());
  }

  static boolean isSubstreamsSource(Object logic) {
    return SUBSTREAMS_SOURCE.get(logic.getClass());
  }

  private static ClassFacts<Boolean> among(String names) {
    String classes = PACKAGES + "(" + names + ")(\\$.*)?";
    return ClassFacts.from(type -> Framework.nameOf(type).matches(classes));
  }

  boolean readsFutures() {
    return this == AWAITS
        || this == CONCATENATES
        || this == FLATTENS
        || this == AWAITS_CALLBACK
        || this == FUTURE
        || keepsResults();
  }

  boolean getsElementsByCallback() {
    return this == RECEIVES || this == AWAITS_CALLBACK || this == FUTURE || keepsResults();
  }

  /** Whether each result of its function is given to that function's next call. */
  boolean keepsResults() {
    return this == ACCUMULATES || this == FOLDS_FUTURES;
  }

  boolean folds() {
    return this == FOLDS || this == FOLDS_FUTURES;
  }

  /** Whether what it does at its input's end is known to have the causes of a {@link StreamEnd}. */
  boolean actsOnEnd() {
    return this == CONCLUDES || this == TAKES_FIRST || this == AWAITS_ANSWERS || folds();
  }

  /** Whether it is a source that ends for the element or the callback in hand. */
  boolean endsByItself() {
    return this == FIXED || this == FUTURE || this == RECEIVES;
  }

  private static StageKind ofClass(Class<?> logic) {
    for (StageKind kind : values()) {
      if (Framework.owns(logic) && kind.classes.matcher(Framework.nameOf(logic)).matches()) {
        return kind;
      }
    }
    return StreamSources.watchesBody(logic) ? PASSES : UNKNOWN;
  }
}
