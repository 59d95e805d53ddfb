package io.causeline.agent.streams;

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
      GraphStages.(Identity|Detacher|MonitorFlow|TerminationWatcher) CoupledTerminationBidi
      Merge MergePreferred MergePrioritized Interleave Concat OrElse
      Broadcast Balance UnzipWith[0-9]+ MergeHub BroadcastHub PartitionHub BoundedSourceQueueStage
      FlattenMerge Switch SubSink FutureFlow SetupFlowStage SetupSourceStage LazySource
      RestartWithBackoff(Source|Flow|Sink) GraphStages.FutureFlattenSource
      ActorGraphInterpreter.ActorOutputBoundary ActorRefSinkStage ActorRefBackpressureSinkStage
      HeadOptionStage QueueSink FastForwardingFilter
      (External)?(Plain|Committable|Transactional)(Sub)?Source(StageLogic)?
      (Transactional)?SourceWithOffsetContext
      (DefaultProducer|TransactionalProducer|CommittingProducerSink)StageLogic"""),
  /** It passes elements on, and then gives out one that is as a fixed source's. */
  APPENDS("SingleConcat"),
  /** It keeps its latest element, or the parts of that, until they are asked for. */
  HOLDS("Filter MapConcat Expand Throttle Partition WireTap"),
  /** It keeps the first element of each substream, and its latest. */
  SPLITS("GroupBy Split"),
  /** What it does for an element may be for earlier ones too. */
  KEEPS_STATE("StatefulMap StatefulMapConcat Scan Sliding PrefixAndTail FlatMapPrefix LazySink"),
  /** It takes one element of each inlet at once. */
  ZIPS("ZipWith([0-9]+|N)"),
  /** It gives out all that it has taken since it last did, but for one that is left pending. */
  GROUPS("GroupedWeighted GroupedWeightedWithin Batch"),
  /** The same at its input's end, whose causes are not followed. */
  FOLDS("Fold Reduce"),
  /** It passes elements on, and waits for a future of each. */
  AWAITS("MapAsync"),
  /** The same, and each future's callback brings it the result. */
  AWAITS_CALLBACK("MapAsyncUnordered"),
  /** It gives out the elements of the first source in its buffer, which may be a future. */
  CONCATENATES("FlattenConcat"),
  /** A callback or a message brings it each element. */
  RECEIVES("QueueSource ActorRefSource ActorRefBackpressureSource SubSource MaybeSource"),
  /** It queues the elements that come over an asynchronous boundary. */
  BOUNDARY("ActorGraphInterpreter.BatchingActorInputBoundary"),
  /** Whoever ran the stream has caused its elements. */
  FIXED("(Iterable|Array|Range|LazySingle)Source GraphStages.(Single|Repeat)Source"),
  /** The same, together with whoever completes its future. */
  FUTURE("LazyFutureSource GraphStages.FutureSource"),
  /** Any other stage. The causes of all that it does are unknown. */
  UNKNOWN("");

  private static final String PACKAGES =
      "(stream(\\.impl(\\.fusing)?|\\.scaladsl)?|(kafka|persistence\\.typed)\\.internal)\\.";

  private static final ClassFacts<StageKind> KINDS = ClassFacts.from(StageKind::ofClass);

  private final Pattern classes;

  StageKind(String names) {
    classes = Pattern.compile(PACKAGES + "(" + names.replaceAll("\\s+", "|") + ")(\\$.*)?");
  }

  static StageKind of(Object logic) {
    StageKind kind = KINDS.get(logic.getClass());
    return switch (kind) {
      case FIXED, BOUNDARY -> StreamSources.isOutside(logic) ? UNKNOWN : kind;
      case KEEPS_STATE -> StreamSources.isMapConcat(logic) ? HOLDS : kind;
      default -> kind;
    };
  }

  boolean readsFutures() {
    return this == AWAITS || this == CONCATENATES || this == AWAITS_CALLBACK || this == FUTURE;
  }

  boolean getsElementsByCallback() {
    return this == RECEIVES || this == AWAITS_CALLBACK || this == FUTURE;
  }

  private static StageKind ofClass(Class<?> logic) {
    for (StageKind kind : values()) {
      if (Framework.owns(logic) && kind.classes.matcher(Framework.nameOf(logic)).matches()) {
        return kind;
      }
    }
    return UNKNOWN;
  }
}
