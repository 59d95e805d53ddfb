package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Address;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Privileged;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The calls by which the application itself finds an actor {@link Gone}: a child that is not found,
 * a name that is free again, a reference that says so.
 *
 * <p>An instance holds what one handler has learned. Nothing is recorded until it sends or ends,
 * since it may look and then stash its message.
 */
public final class Absences implements Frame.Findings {
  private static final StackWalker CALLERS =
      Privileged.get(() -> StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE));

  private static final Pattern LOOK = Pattern.compile("(c|getC|findC)hild(ren)?\\$?|isTerminated");

  private final List<Gone> unrecorded = new ArrayList<>();
  private boolean listedChildren;

  private Absences() {}

  private static Absences of(Frame frame) {
    if (frame.absences == null) {
      frame.absences = new Absences();
    }
    return (Absences) frame.absences;
  }

  /** Notes that the running code has asked an actor's context for a child that it lacks. */
  public static void noChild(Object actorCell, String name) {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      long parent = Address.codeOf(Reflect.call(actorCell, "self", "path"));
      look(frame, StoppedActors.find(new Address(parent, name, 0)));
    }
  }

  /** Notes that a reference has said that its actor has stopped. */
  public static void stopped(Object reference) {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      look(frame, Gone.of(reference));
    }
  }

  private static void look(Frame frame, @Nullable Gone gone) {
    if (gone != null && isApplicationsLook()) {
      learn(frame, gone);
    }
  }

  /** Notes that an actor lists its children, and so sees which have ended. */
  public static void listChildren(Holder actorCell) {
    Frame frame = Frames.current().top();
    TracedActor traced = frame.traced;
    // The framework lists them at each death notice, which needs no look at the stack.
    if (frame.mode == Frame.Mode.ACTOR
        && frame.payload != BuiltIn.DEATH_NOTICE
        && traced != null
        && traced == actorCell.causelineHeld()
        && traced.ending != null
        && isApplicationsLook()) {
      of(frame).listedChildren = true;
    } else if (frame.isRecorded()
        && (frame.mode != Frame.Mode.ACTOR || traced != actorCell.causelineHeld())) {
      // Only the actor itself may touch its list of ends.
      look(
          frame,
          StoppedActors.findAll(Address.codeOf(Reflect.call(actorCell, "self", "path")), "*"));
    }
  }

  /** Notes that a spawn has found its name free. The framework never gives one of its own twice. */
  public static void spawn(Frame frame, Object reference) {
    if (frame.isRecorded()) {
      Object path = Reflect.call(reference, "path");
      String name = (String) Reflect.call(path, "name");
      if (!name.startsWith("$")) {
        learn(frame, StoppedActors.find(Address.ofChild(Reflect.call(path, "parent"), name)));
      }
    }
  }

  /** The framework also looks, to stop or restart, and that tells the application nothing. */
  private static boolean isApplicationsLook() {
    return CALLERS.walk(
        calls ->
            calls
                .dropWhile(call -> call.getClassName().startsWith("io.causeline.agent."))
                .dropWhile(Absences::isWayToLook)
                .limit(1)
                .noneMatch(call -> Framework.owns(call.getDeclaringClass())));
  }

  private static boolean isWayToLook(StackWalker.StackFrame call) {
    return Framework.owns(call.getDeclaringClass()) && LOOK.matcher(call.getMethodName()).matches();
  }

  private static void learn(Frame frame, @Nullable Gone gone) {
    if (gone == null || !isNews(frame, gone)) {
      return;
    } else if (frame.mode == Frame.Mode.ACTOR) {
      of(frame).unrecorded.add(gone);
    } else {
      frame.untouchedRequest = false;
      frame.open();
      gone.record(frame.context, false);
    }
  }

  /** A parent often looks for a child, and then spawns it. */
  private static boolean isNews(Frame frame, Gone gone) {
    if (gone instanceof Gone.Forgotten name) {
      return frame.stack.isNews(frame.turn(), name.address().key(), name.until());
    }
    return !(gone instanceof Gone.End end) || Waits.isNews(frame, end.stamp(), end.tick(), false);
  }

  /** Records all so far, because the actor is about to send or its step has ended. */
  @Override
  public void record(Frame frame, TracedActor traced) {
    if (!traced.stopped) {
      if (listedChildren) {
        unrecorded.add(new Gone.Children(Ending.takeChildren(traced)));
      }
      unrecorded.forEach(gone -> gone.record(frame.context, false));
    }
    unrecorded.clear();
    listedChildren = false;
  }
}
