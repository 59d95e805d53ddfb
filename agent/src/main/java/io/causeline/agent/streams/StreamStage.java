package io.causeline.agent.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.ElementCauses;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows the elements through one running stage of a known {@link StageKind}. */
public final class StreamStage {
  final StreamActor actor;
  private final StageKind kind;

  /** The causes of its latest element, or for a source, of its stream's start. */
  private ElementCauses held;

  /** Those of the element that the running callback has brought to a source. */
  private @Nullable ElementCauses brought;

  /** Whether the running handler has taken an element from an inlet. */
  private boolean hasGrabbed;

  /** Whether it has taken an element from an inlet since it last gave one out. */
  private boolean owesElement;

  private final ElementCauses start;
  private final @Nullable ElementGroup group;
  private final @Nullable ArrayDeque<ElementCauses> boundary;
  public final @Nullable AwaitedResult result;

  private StreamStage(StreamActor actor, Object logic, StageKind kind, ElementCauses start) {
    this.actor = actor;
    this.kind = kind;
    this.start = start;
    held = kind == StageKind.FIXED || kind == StageKind.FUTURE ? start : UNKNOWN;
    boolean groups = kind == StageKind.GROUPS || kind == StageKind.FOLDS;
    group = groups ? new ElementGroup(actor, logic) : null;
    boundary = kind == StageKind.BOUNDARY ? new ArrayDeque<>() : null;
    result = kind.readsFutures() ? new AwaitedResult(actor) : null;
  }

  /** Begins to follow the known stages of a stream that starts. */
  public static void follow(StreamPart interpreter, Object[] logics) {
    StreamActor actor = StreamActor.running();
    if (actor == null) {
      return;
    }
    interpreter.causelineFollowed(actor);
    ElementCauses start = actor.takeArriving();
    for (Object logic : logics) {
      StageKind kind = StageKind.of(logic);
      if (kind != StageKind.UNKNOWN) {
        ((StreamPart) logic).causelineFollowed(new StreamStage(actor, logic, kind, start));
      }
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
    if (actor.enter(this) && result != null) {
      result.forget();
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
  public void enterOnCallback() {
    if (kind.getsElementsByCallback()) {
      enter();
      ElementCauses arriving = actor.takeArriving();
      brought = kind == StageKind.RECEIVES ? arriving : null;
      take(arriving);
    } else {
      enterOnDemand();
    }
  }

  /** Notes that the running step's message has brought an element over the boundary. */
  public void enterOnMessage() {
    actor.beginStages();
    enter();
    Objects.requireNonNull(boundary).add(isRunning() ? actor.ofStep() : UNKNOWN);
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
    if (!isRunning()) {
      causes = UNKNOWN;
    } else if (kind == StageKind.KEEPS_STATE) {
      causes = actor.both(causes, UNKNOWN);
    } else if (kind == StageKind.ZIPS && actor.inHand() != null) {
      causes = actor.both(actor.inHandOrUnknown(), causes);
    }
    if (group != null) {
      group.add(causes);
    }
    held = causes;
    hasGrabbed = true;
    owesElement = true;
    take(causes);
  }

  /** Notes that it gives out an element, and returns that one's causes. */
  public ElementCauses push(@Nullable Object element) {
    boolean appends = kind == StageKind.APPENDS && !owesElement;
    owesElement = false;
    if (appends) {
      return start;
    } else if (boundary != null) {
      return Objects.requireNonNullElse(boundary.poll(), UNKNOWN);
    } else if (group != null) {
      group.updateLatest(isRunning() ? actor.inHand() : null);
      take(null);
      ElementCauses all = group.close(kind == StageKind.GROUPS);
      take(group.latest());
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
    return brought != null && isRunning() ? brought : causesOf(element);
  }

  /** Notes that it makes a handler or a substream, which will give out this element later. */
  public void leaveWith(StreamPart later, @Nullable Object element) {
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
    boolean first = substream.causelineFollowed() != null;
    ElementCauses causes = first ? StreamActor.takeFrom(substream) : held;
    if (kind == StageKind.SPLITS && actor.inHand() == null) {
      take(causes);
    }
  }

  /** Notes what its handler ends with. Its function may have waited for more causes. */
  void leave(@Nullable ElementCauses inHand) {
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
