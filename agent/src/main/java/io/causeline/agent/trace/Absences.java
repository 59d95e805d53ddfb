package io.causeline.agent.trace;

import io.causeline.agent.trace.Graves.Grave;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The framework's word that an actor is gone, other than a death notice: a child that is not found,
 * a name that is free again, a failed ask. What follows comes after that actor's end.
 *
 * <p>An instance holds what one handler has learned. Nothing is recorded until its step is, since
 * it may look and then stash its message.
 */
public final class Absences {
  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Pattern LOOK = Pattern.compile("(c|getC|findC)hild(ren)?\\$?");

  private final List<Grave> unrecorded = new ArrayList<>();
  private boolean listedChildren;

  Absences() {}

  /** Notes that the running code has asked an actor's context for a child that it lacks. */
  public static void noChild(Object actorCell, String name) {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      Grave end = Graves.OF_ACTORS.at(Reflect.call(actorCell, "self", "path"), "/" + name);
      if (end != null && isApplicationsLook()) {
        learn(frame, end);
      }
    }
  }

  /** Notes that an actor lists its children, and so sees which have ended. */
  public static void listChildren(Holder actorCell) {
    Frame frame = Frames.current().top();
    Cell cell = frame.cell;
    // The framework lists them at each death notice, which needs no look at the stack.
    if (frame.mode == Frame.Mode.ACTOR
        && frame.payload != BuiltIn.DEATH_NOTICE
        && cell != null
        && cell == actorCell.causelineHeld()
        && cell.ending != null
        && isApplicationsLook()) {
      frame.absences().listedChildren = true;
    }
  }

  /** Notes that a spawn has found its name free. The framework never gives one of its own twice. */
  static void spawn(Frame frame, Object reference) {
    if (frame.isRecorded()) {
      Object path = Reflect.call(reference, "path");
      if (!((String) Reflect.call(path, "name")).startsWith("$")) {
        learn(frame, Graves.OF_ACTORS.at(path, ""));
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

  /** Notes that an ask may have found its target stopped. Only its future tells the application. */
  public static void stopped(Object reference) {
    Frames.current().foundStopped = Deaths.endOf(reference);
  }

  /** Notes that a future was made that has failed already, as that of such an ask is. */
  public static void failedAtOnce(Noted future, Object failure) {
    Frames stack = Frames.current();
    Grave end = stack.foundStopped;
    stack.foundStopped = null;
    if (end != null && failure instanceof TimeoutException) {
      future.causelineNote(new Completion(end.record(), end.tick(), 0, null, "", null));
    }
  }

  /**
   * Puts the answer to an {@code Identify} after the end of the actor that it did not reach. An
   * application's dead letter cannot go this way, since its chain must link it to its own send.
   */
  static void notIdentified(Frame letter, Object recipient) {
    Grave end = Deaths.endOf(recipient);
    if (end == null && Framework.nameOf(recipient.getClass()).equals("actor.EmptyLocalActorRef")) {
      Object path = Reflect.call(recipient, "path");
      Grave last = Graves.OF_ACTORS.at(path, "");
      last = last == null ? Graves.OF_ENTITIES.at(path, "") : last;
      int uid = Graves.uidOf(path);
      end = last != null && (uid == 0 || uid == last.uid()) ? last : null;
    }
    if (end != null) {
      delay(letter, end);
    }
  }

  private static void delay(Frame letter, Grave end) {
    if (Stamps.hasNoPast(letter.record, letter.tick)) {
      letter.causelineCarry(end.record(), end.tick(), letter.payload);
    } else if (Stamp.isRecord(letter.record)) {
      Recorder recorder = Node.recorder();
      Context context = letter.context;
      context.push();
      try {
        // These records are marked as a fold's are, so that a `through` passes them.
        recorder.strand(context, null, BuiltIn.COMPLETIONS, letter.record, letter.tick);
        recorder.waited(context, BuiltIn.COMPLETIONS, end.record(), end.tick());
        recorder.send(context, BuiltIn.COMPLETIONS);
        letter.causelineCarry(context.stampId(), context.stampBits(), letter.payload);
      } finally {
        context.pop();
      }
    }
  }

  private static void learn(Frame frame, @Nullable Grave end) {
    if (end == null || !Waits.isNews(frame, end.record(), end.tick(), false)) {
      return;
    } else if (frame.mode == Frame.Mode.ACTOR) {
      frame.absences().unrecorded.add(end);
    } else {
      Waits.receive(frame, BuiltIn.DEATH_NOTICE, end.record(), end.tick(), "", false);
    }
  }

  /** Records all so far, because the actor is about to send or its step has ended. */
  void record(Frame frame, Cell cell) {
    if (!cell.stopped) {
      Completion children = listedChildren ? Ending.takeChildren(cell) : null;
      for (; children != null; children = children.also) {
        follow(frame, children.record, children.tick);
      }
      unrecorded.forEach(end -> follow(frame, end.record(), end.tick()));
    }
    unrecorded.clear();
    listedChildren = false;
  }

  private static void follow(Frame frame, long record, long tick) {
    Waits.receiveOpenly(frame, BuiltIn.DEATH_NOTICE, record, tick, "", false);
  }
}
