package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.FrameworkRole;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an actor's end comes after, though nothing else that it does need: the ends of its children,
 * and for a relay, which keeps no other past, the request to stop. Only its own thread changes
 * this.
 */
public final class Ending {
  /**
   * Each list that is folded goes into the next, as a counter carries. One chain of folds would
   * lead a search from a child's end through all the later ones.
   */
  private @Nullable Completion[] ends = new Completion[0];

  private long requestRecord = Stamp.NONE;
  private long requestTick = Stamps.NO_PAST;

  /** An unknown past as of the last notice or gossip that told of any end, a child's or not. */
  private long endsHeardOf = Stamp.NONE;

  private Ending() {}

  /** Keeps the send of a child's death notice. */
  public static void addChild(TracedActor parent, long record, long tick) {
    of(parent).add(0, record, tick);
  }

  public static void hearOfEnd(@Nullable TracedActor relay) {
    if (relay != null) {
      of(relay).endsHeardOf = Node.recorder().unknownNow();
    }
  }

  /** The request for which an actor is stopping. Only a relay keeps it. */
  public static ObservableChange request(@Nullable TracedActor traced) {
    Ending ending = traced == null || traced.recorded ? null : traced.ending;
    return ending == null
        ? ObservableChange.UNKNOWN
        : ObservableChange.at(ending.requestRecord, ending.requestTick);
  }

  /** Keeps the first request to stop a relay. Its end may have to wait for its children's. */
  public static void noteRequest(TracedActor relay, Carrier request) {
    if (relay.frameworkRole == FrameworkRole.RELAY && !of(relay).isRequested()) {
      of(relay).requestRecord = request.causelineRecord();
      of(relay).requestTick = request.causelineTick();
    }
  }

  /** Gives the message that a relay has in hand the past of that request, if there was one. */
  public static void takeUpRequest(TracedActor relay, Frame frame) {
    frame.causelineCarry(of(relay).requestRecord, of(relay).requestTick, frame.payload);
  }

  /** Puts the running actor, whose last child has gone, after all that was kept. */
  public static void begin() {
    Frame frame = Frames.current().top();
    TracedActor traced = frame.traced;
    Ending ending = traced == null ? null : traced.ending;
    if (traced == null || ending == null) {
      return;
    }
    if (frame.mode == Mode.ACTOR) {
      for (Completion all = takeChildren(traced); all != null; all = all.also) {
        frame.activation.follow(all.record, all.tick);
      }
    } else if (frame.mode == Mode.FRAMEWORK && traced.frameworkRole == FrameworkRole.RELAY) {
      frame.causelineCarry(ending.requestRecord, ending.requestTick, BuiltIn.REQUEST);
      // A pool keeps them, for the messages that it can no longer route.
      Answers.answerAfter(frame, traced, children(traced));
    }
  }

  /** The ends of the children, for an actor that comes after them from now on. */
  public static @Nullable Completion takeChildren(TracedActor traced) {
    Completion all = children(traced);
    traced.ending = null;
    return all;
  }

  public static @Nullable Completion children(TracedActor traced) {
    Completion all = null;
    if (traced.ending != null) {
      for (Completion list : traced.ending.ends) {
        all = Completion.both(all, list);
      }
    }
    return all;
  }

  /** The end of the child that ended last, or a send that stands for it and earlier ones. */
  public static @Nullable Completion lastChild(TracedActor traced) {
    for (int level = 0; traced.ending != null && level < traced.ending.ends.length; level++) {
      Completion list = traced.ending.ends[level];
      if (list != null) {
        return list.before(null);
      }
    }
    return null;
  }

  /** Only for a relay with recipients. */
  static boolean hasHeardOfEnd(TracedActor relay) {
    return relay.ending != null && relay.ending.endsHeardOf != Stamp.NONE;
  }

  /** When such a relay last heard that anybody is gone, as an unknown past. */
  public static long heardOf(TracedActor relay) {
    return of(relay).endsHeardOf;
  }

  /** Puts what the context has entered after the ends that these death notices tell of. */
  public static void follow(Context context, @Nullable Completion notices, boolean byRelay) {
    for (Completion notice = notices; notice != null; notice = notice.also) {
      Node.recorder().gone().foundGone(context, notice.record, notice.tick, byRelay);
    }
  }

  private static Ending of(TracedActor traced) {
    if (traced.ending == null) {
      traced.ending = new Ending();
    }
    return traced.ending;
  }

  private boolean isRequested() {
    return !Stamps.hasNoPast(requestRecord, requestTick);
  }

  private void add(int level, long record, long tick) {
    if (level == ends.length) {
      ends = Arrays.copyOf(ends, level + 1);
    }
    Completion list = new Completion(record, tick, 0, null, "", ends[level]);
    Completion folded = Folds.shorten(list, null);
    ends[level] = folded == list ? list : null;
    if (folded != null && folded != list) {
      add(level + 1, folded.record, folded.tick);
    }
  }
}
