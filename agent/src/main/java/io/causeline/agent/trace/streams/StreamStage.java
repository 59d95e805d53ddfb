package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.NONE;
import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.ElementCauses;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the elements through one running stage of a known {@link StageKind}. */
public final class StreamStage {
  private static final ClassFacts<Boolean> ENDS_SUBSTREAM =
      ClassFacts.from(
          type ->
              Framework.nameOf(type).matches(".*ActorSubscriberMessage\\$On(Complete\\$|Error)"));

  final StreamActor actor;
  final Object logic;
  private final StageKind kind;

  /**
   * The causes of its latest element, or for a source, of its stream's start. For one that keeps
   * results, those of all its elements.
   */
  private ElementCauses held;

  /** Those of the element that the running callback has brought to a source. */
  private @Nullable ElementCauses brought;

  /** Whether the running handler has taken an element from an inlet. */
  private boolean hasGrabbed;

  /** Whether the running handler is for an input's end or failure. */
  private boolean isOnEnd;

  /** Whether it has taken an element from an inlet since it last gave one out. */
  private boolean owesElement;

  private final ElementCauses start;

  /** Whether its elements may meet others: at a stage with several inputs, or as a substream's. */
  private final boolean isMixed;

  private final boolean isOnlySubstream;

  /** Whether it has had several futures open, and so cannot tell which elements it has dropped. */
  private boolean overlaps;

  /** The causes that a stage's own state may add. */
  private final ElementCauses ofState;

  /** Those that an input's end may add to later elements, if it may. */
  private final @Nullable ElementCauses ofEarlierEnd;

  final StreamEnd end;

  /** Null until it has buffered an element. */
  @Nullable BufferedElements buffer;

  private boolean takesFromSubstreams;

  /** Null until one has ended. */
  private @Nullable List<StreamPart> endedInputs;

  /** For a boundary, the actor that sends it elements, once that is known. */
  private @Nullable StreamActor upstream;

  private @Nullable ElementGroup group;
  private final @Nullable Window window;
  private final @Nullable ArrayDeque<ElementCauses> boundary;
  public final @Nullable AwaitedResult result;

  private StreamStage(
      StreamActor actor,
      Object logic,
      StageKind kind,
      ElementCauses start,
      boolean isGathered,
      boolean hasJunction,
      boolean isSubstream) {
    isMixed = hasJunction || isSubstream;
    isOnlySubstream = !hasJunction;
    this.actor = actor;
    this.logic = logic;
    this.kind = kind;
    this.start = start;
    held =
        kind == StageKind.FIXED || kind == StageKind.FUTURE
            ? start
            : kind.keepsResults() ? NONE : UNKNOWN;
    ofState = kind == StageKind.KEEPS_STATE ? StageNames.behind(logic) : NONE;
    ofEarlierEnd = StageKind.replaces(logic) ? StageNames.behind(logic) : null;
    end = new StreamEnd(actor, isGathered);
    if (StageKind.divides(logic)) {
      end.keepAlways(StageNames.behind(logic));
    }
    window = kind == StageKind.SLIDES ? new Window() : null;
    boolean groups = kind == StageKind.GROUPS || kind == StageKind.PREFIXES;
    group = groups ? new ElementGroup(actor, logic) : null;
    boundary = kind == StageKind.BOUNDARY ? new ArrayDeque<>() : null;
    result = kind.readsFutures() ? new AwaitedResult(actor) : null;
  }

  /**
   * Begins to follow the known stages of a stream that starts. The others hold the unknown causes
   * of all that they give out.
   */
  public static void follow(StreamPart interpreter, Object[] logics) {
    StreamActor actor = StreamActor.running();
    if (actor == null) {
      return;
    }
    interpreter.causelineFollowed(actor);
    ElementCauses start = actor.takeArriving();
    StageKind[] kinds = new StageKind[logics.length];
    boolean isGathered = false;
    boolean hasJunction = false;
    boolean isSubstream = false;
    boolean mayEndEarly = false;
    for (int at = 0; at < logics.length; at++) {
      kinds[at] = StageKind.of(logics[at]);
      isGathered |= kinds[at].folds();
      hasJunction |= StageKind.mixes(logics[at]);
      isSubstream |= StageKind.isSubstreamsSink(logics[at]);
      mayEndEarly |= StageKind.endsEarly(logics[at]);
    }
    for (int at = 0; at < logics.length; at++) {
      ((StreamPart) logics[at])
          .causelineFollowed(
              kinds[at] == StageKind.UNKNOWN
                  ? StageNames.behind(logics[at])
                  : new StreamStage(
                      actor,
                      logics[at],
                      kinds[at],
                      start,
                      isGathered || (mayEndEarly && !kinds[at].actsOnEnd()),
                      hasJunction,
                      isSubstream));
    }
  }

  /** The stage that the thread is running, if its elements are followed. */
  public static @Nullable StreamStage running() {
    return StreamActor.stageIn(Frames.current().top());
  }

  /** Notes that one of its handlers is about to run. */
  public void enter() {
    brought = null;
    hasGrabbed = false;
    isOnEnd = false;
    if (actor.enter(this) && result != null) {
      result.forget();
    }
  }

  /** The same where one of its inputs has ended. */
  public void enterOnEnd(Object logic, StreamPart input, ElementCauses causes) {
    enter();
    if (input.causelineFollowed() instanceof ElementCauses untaken) {
      end.keepAlways(untaken);
    }
    end.addInputsEnd(causes);
    endedInputs = endedInputs == null ? new ArrayList<>(1) : endedInputs;
    endedInputs.add(input);
    isOnEnd = true;
    if (input instanceof StreamPart.Connection it && it.hasFailed()) {
      keepUnsent();
    }
    if (kind.actsOnEnd()
        || (kind == StageKind.FORWARDS && !StreamSources.hasOutsideSubscriber(logic))) {
      take(causesOfEnd());
    }
  }

  /** A failure overtakes the elements that wait in a buffer or a group. */
  private void keepUnsent() {
    if (buffer != null) {
      buffer.keepForEnd();
    }
    if (group != null) {
      end.keepAlways(group.unsent());
    }
  }

  /** The same where it is asked for an element. */
  public void enterOnDemand() {
    enter();
    if (kind == StageKind.HOLDS || kind == StageKind.FIXED || kind == StageKind.FUTURE) {
      take(held);
    }
  }

  /** The same for a callback or a timer. */
  public void enterOnCallback(@Nullable Object event) {
    if (kind.getsElementsByCallback() || (kind == StageKind.FLATTENS && event instanceof Carrier)) {
      enter();
      ElementCauses arriving = actor.takeArriving();
      brought = kind == StageKind.RECEIVES ? arriving : null;
      if (kind == StageKind.AWAITS_CALLBACK && !overlaps) {
        // The result of its only open future has that element's causes.
        end.passOn();
      }
      takeNew(kind.keepsResults() ? accumulate(arriving) : arriving);
    } else {
      enterOnDemand();
      if (event != null && ENDS_SUBSTREAM.get(event.getClass())) {
        ElementCauses ofSubstream = actor.takeArriving();
        end.addInputsEnd(ofSubstream);
        end.keep(ofSubstream);
        isOnEnd = true;
      }
    }
  }

  /**
   * Notes that the running step's message has brought an element over the boundary.
   *
   * @param own the element's causes, if they are not the message's
   */
  public void enterOnMessage(@Nullable ElementCauses own) {
    actor.beginStages();
    enter();
    Objects.requireNonNull(boundary)
        .add(!isRunning() ? UNKNOWN : own != null ? own : actor.ofStep());
    if (upstream == null && !end.hasLeftOut()) {
      StreamStage sender = StreamSources.stageBehind(logic);
      upstream = sender == null ? null : sender.actor;
    }
    if (upstream == null || upstream.dropping > 0) {
      end.leaveOut();
    }
  }

  /** The same for the stream's end. */
  public void enterOnLastMessage() {
    actor.beginStages();
    enter();
    end.addInputsEnd(isRunning() ? actor.ofStep() : UNKNOWN);
  }

  public void leaveMessage() {
    actor.endStages();
  }

  /** Notes that the running callback leaves an element at a substream's inlet. */
  public void arriveAt(StreamPart inlet) {
    inlet.causelineFollowed(actor.takeArriving());
  }

  /** Notes that it takes the element of a connection, or of a substream's inlet. */
  public void grab(StreamPart from) {
    ElementCauses causes = StreamActor.takeFrom(from);
    takesFromSubstreams |= !(from instanceof StreamPart.Connection);
    if (!isRunning()) {
      // Whatever is in hand is another stage's.
      actor.leaveStage();
      causes = UNKNOWN;
    } else if (kind == StageKind.KEEPS_STATE) {
      causes = actor.both(causes, ofState);
    } else if (ofEarlierEnd != null && end.hasInputEnded()) {
      causes = actor.both(causes, ofEarlierEnd);
    } else if (kind == StageKind.ZIPS && actor.inHand() != null) {
      causes = actor.both(actor.inHandOrUnknown(), causes);
      end.passOn();
    }
    if (group != null) {
      group.add(causes);
    } else if (window != null) {
      window.add(causes);
    } else if (kind.keepsResults()) {
      causes = accumulate(causes);
    }
    overlaps |= kind == StageKind.AWAITS_CALLBACK && end.owesLatest();
    held = causes;
    hasGrabbed = true;
    owesElement = true;
    takeNew(kind == StageKind.TAKES_FIRST ? EarlierElements.add(causes, this, true) : causes);
  }

  /** Notes that it has let an element go, as {@code drop} or a full buffer does. */
  public void skip(ElementCauses causes) {
    end.keep(causes);
    if (isMixed) {
      noteLeftOut(causes);
    }
  }

  /** A substream's fixed source adds no cause to those of the element that it was made for. */
  private void noteLeftOut(ElementCauses element) {
    if (!kind.actsOnEnd() && !(element == start && isOnlySubstream)) {
      end.leaveOut();
    }
  }

  private ElementCauses accumulate(ElementCauses more) {
    held = actor.both(held, more);
    return held;
  }

  /** Takes an element in hand that causes its end, unless it is passed on. */
  private void takeNew(ElementCauses causes) {
    take(causes);
    if (kind.keepsResults()) {
      end.passOn();
    }
    if (group == null && kind != StageKind.FORWARDS) {
      end.take(causes);
    }
  }

  /** A stage that waits for futures may drop what it has buffered. */
  void takeFromBuffer(ElementCauses causes) {
    if (result == null) {
      take(causes);
    } else {
      takeNew(causes);
    }
  }

  private void passOn() {
    if (!kind.actsOnEnd()) {
      end.passOn();
    }
  }

  /** Takes its end in hand, and returns what was there before. */
  public @Nullable ElementCauses takeEnd() {
    ElementCauses before = actor.inHand();
    take(causesOfEnd(false));
    return before;
  }

  /** The causes of the end that it now gives to an outlet. */
  public ElementCauses causesOfEnd() {
    return causesOfEnd(true);
  }

  private ElementCauses causesOfEnd(boolean ofWholeStream) {
    ElementCauses inHand =
        isRunning() && (hasGrabbed || kind.endsByItself()) ? actor.inHand() : null;
    if (inHand != null) {
      return EarlierElements.add(actor.both(end.causes(), inHand), this, ofWholeStream);
    } else if (!isRunning() || !end.hasInputEnded()) {
      return UNKNOWN;
    }
    // A zip ends with one input, while the others are open.
    return EarlierElements.add(end.causes(), this, false);
  }

  boolean hasTakenEndOf(StreamPart input) {
    return endedInputs != null && endedInputs.contains(input);
  }

  boolean takesFromSubstreams() {
    return takesFromSubstreams;
  }

  boolean overlaps() {
    return overlaps;
  }

  boolean folds() {
    return kind.folds();
  }

  /** Whether it may have taken an element after the one that it last gave out. */
  boolean hasReadAhead() {
    return owesElement
        || overlaps
        || (buffer != null && !buffer.isEmpty())
        || (group != null && group.latest() != null);
  }

  /**
   * All that may have come before an element, and is no cause of that.
   *
   * @param fromHere whether it has given that one out, so that the one in hand is a later one
   */
  ElementCauses leftOut(boolean fromHere) {
    if (boundary != null) {
      return end.hasLeftOut() ? UNKNOWN : NONE;
    }
    boolean waitedForEnd = (group != null || window != null) && end.hasInputEnded();
    return waitedForEnd ? end.causes() : fromHere ? end.kept() : end.dropped();
  }

  /** Whether a failure now is for what it has just been given, and not for a timer or a future. */
  public boolean failsForInput() {
    return isRunning() && (isOnEnd || brought != null || (hasGrabbed && result == null));
  }

  /** Notes that it gives out an element, and returns that one's causes. */
  public ElementCauses push(@Nullable Object element) {
    boolean appends = kind == StageKind.APPENDS && !owesElement;
    ElementCauses causes = causesOfPushed(element, appends);
    if (!isRunning()) {
      // Nothing shows what has released it.
      end.leaveOut();
    }
    if (!kind.folds()) {
      end.giveOut(causes, isOnEnd || appends);
    }
    return causes;
  }

  private ElementCauses causesOfPushed(@Nullable Object element, boolean appends) {
    owesElement = false;
    passOn();
    if (appends) {
      return end.hasInputEnded() ? start : UNKNOWN;
    } else if (kind.folds()) {
      return causesOfEnd();
    } else if (kind == StageKind.ACCUMULATES && actor.inHand() == null) {
      return held == NONE ? start : held;
    } else if (window != null) {
      return window.ofLatest((Integer) Reflect.call(Objects.requireNonNull(element), "size"));
    } else if (boundary != null) {
      return Objects.requireNonNullElse(boundary.poll(), UNKNOWN);
    } else if (group != null) {
      group.updateLatest(isRunning() ? actor.inHand() : null);
      take(null);
      ElementCauses all = group.close();
      take(group.latest());
      group = kind == StageKind.PREFIXES ? null : group;
      return all;
    }
    return causesOf(element);
  }

  /** The causes of an element that it has made for the one in hand. */
  ElementCauses causesOf(@Nullable Object element) {
    if (!isRunning()) {
      return UNKNOWN;
    }
    return result == null ? actor.inHandOrUnknown() : result.causesOf(element);
  }

  /** The same for one that it buffers. A queue may first take out another, to make room. */
  ElementCauses causesOfBuffered(@Nullable Object element) {
    if (hasGrabbed || brought != null) {
      passOn();
    }
    return brought != null && isRunning() ? brought : causesOf(element);
  }

  /** Notes that it makes a handler or a substream, which will give out this element later. */
  public void leaveWith(StreamPart later, @Nullable Object element) {
    passOn();
    later.causelineFollowed(group == null ? causesOf(element) : UNKNOWN);
  }

  /** Notes that this now does so. */
  public void resume(StreamPart later) {
    ElementCauses left = StreamActor.takeFrom(later);
    take(group == null ? left : null);
  }

  /** Notes that it goes on with the latest element that it has taken. */
  public void takeLatest() {
    take(held);
  }

  /** Notes that it gives out the result that a future's callback has left in this place. */
  public void takeResult(Carrier place) {
    take(withResult(actor.inHandOrUnknown(), place));
  }

  /** A future's callback has stamped the place where it left its result. */
  ElementCauses withResult(ElementCauses causes, Carrier place) {
    VarHandle.acquireFence();
    return Stamps.isBlank(place) ? causes : actor.both(causes, StreamActor.causesOf(place));
  }

  boolean pushesFromBuffer() {
    return kind == StageKind.CONCATENATES;
  }

  /** Notes that it gives an element to a substream. */
  public void pushTo(StreamPart substream) {
    passOn();
    boolean first = substream.causelineFollowed() != null;
    ElementCauses causes = first ? StreamActor.takeFrom(substream) : held;
    end.giveOut(causes, false);
    if (kind == StageKind.SPLITS && actor.inHand() == null) {
      take(causes);
    }
  }

  /** Notes what its handler ends with. Its function may have waited for more causes. */
  void leave(@Nullable ElementCauses inHand) {
    if (kind == StageKind.RECEIVES) {
      // A callback that has brought no element may have asked for the end.
      end.keepLatestAsRequest();
    } else if (inHand != null && hasGrabbed) {
      held = kind.keepsResults() && result != null ? result.causesSoFar() : held;
      end.updateLatest(kind.keepsResults() ? held : inHand);
      if (isMixed && end.owesLatest() && !kind.readsFutures()) {
        // Another input's element may pass before this stage shows whether it has dropped that one.
        noteLeftOut(inHand);
      }
    }
    if (group != null) {
      group.updateLatest(inHand);
    } else if (inHand != null
        && (kind == StageKind.HOLDS || (kind == StageKind.SPLITS && hasGrabbed))) {
      held = inHand;
    }
  }

  public void take(@Nullable ElementCauses causes) {
    if (isRunning()) {
      actor.take(causes);
    }
  }

  private boolean isRunning() {
    return actor.stage == this;
  }
}
