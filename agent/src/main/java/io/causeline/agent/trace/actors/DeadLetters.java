package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.LateWrites;
import io.causeline.agent.trace.core.Omissions;
import io.causeline.recorder.Context;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Undelivered;
import org.jspecify.annotations.Nullable;

/** Records the application's messages that end in dead letters. */
public final class DeadLetters {

  /** Marks a transport whose message is recorded as lost, since Artery says that twice. */
  private record Lost(Object content) {}

  private DeadLetters() {}

  /**
   * Notes a message's arrival at dead letters or a missing actor, and starts on its transport to
   * whoever listens for those.
   */
  public static @Nullable Frame arrive(Object message, @Nullable Object reference) {
    boolean notice = MessageClasses.kindOf(message) == Kind.UNDELIVERED;
    Object lost = notice ? MessageClasses.contentOf(message) : message;
    if (lost == null) {
      return null;
    }
    Frame sending = Frames.current().top();
    Frame frame = notice ? noticed(message, lost) : Frame.sendAndRelay(lost);
    if (isLostIn(sending, lost)) {
      return frame;
    }
    Object payload = frame.payload;
    Omissions.note(frame, EventKind.DEAD_LETTER, lost);
    LateWrites.arrive(lost);
    Object recipient = isDeadLetter(message) ? Reflect.call(message, "recipient") : reference;
    if (payload != null && isApplications(payload, frame)) {
      if (Stamps.hasNoPast(frame.record, frame.tick)) {
        Node.recorder().root(frame.context, ThreadNames.current(), payload);
        frame.causelineCarry(frame.context.stampId(), frame.context.stampBits(), payload);
      }
      // A notice that the application has made names a recipient that nobody tried.
      Gone missed =
          recipient == null || (notice && sending.isRecorded())
              ? null
              : Misses.of(sending, lost, recipient);
      missed = missed != null ? missed : Misses.formerRecipientsOf(sending.traced);
      missed = frame.via instanceof Gone.Stopping owner ? owner : missed;
      record(frame, payload, missed, undelivered(sending, message, recipient));
      frame.via = new Lost(MessageClasses.unwrap(lost));
    } else if (recipient != null) {
      // No rule sees this dead letter, but a listener still learns that the recipient is gone.
      Gone gone = Misses.of(sending, lost, recipient);
      if (gone != null) {
        Refusals.putAfter(gone, frame);
      }
    }
    return frame;
  }

  /** Null if the recipient is an actor. */
  private static @Nullable Undelivered undelivered(
      Frame sending, Object notice, @Nullable Object recipient) {
    if (Framework.nameOf(notice.getClass()).equals("actor.Dropped")) {
      return Undelivered.DROPPED;
    } else if (sending.replying) {
      return Undelivered.ASK;
    } else if (recipient == null) {
      return null;
    } else if (Framework.isA(recipient.getClass(), "actor.DeadLetterActorRef")) {
      return Undelivered.NOBODY;
    } else if (!Gone.isEmpty(recipient)) {
      return null;
    }
    // An answer from another node finds only its ask's path.
    Object path = Reflect.call(recipient, "path", "toStringWithoutAddress");
    return path.toString().startsWith("/temp/") ? Undelivered.ASK : Undelivered.FREE_PATH;
  }

  /** Listeners then receive the dead letter, and so come after all that it does. */
  private static void record(
      Frame letter, Object payload, @Nullable Gone missed, @Nullable Undelivered to) {
    Context context = letter.context;
    Runnable findGone = missed == null ? () -> {} : () -> missed.record(context, true);
    Node.recorder().deadLetter(context, payload, letter.record, letter.tick, findGone, to);
    letter.causelineCarry(context.stampId(), context.stampBits(), letter.payload);
  }

  /**
   * As {@link #arrive}, for what a full stash or remoting says only on the event stream. Returns
   * null for any other notice, or if it is recorded already.
   */
  public static @Nullable Frame published(Object notice) {
    Object lost = MessageClasses.contentOf(notice);
    if (lost == null || !Framework.nameOf(notice.getClass()).equals("actor.Dropped")) {
      return null;
    }
    Frame sending = Frames.current().top();
    if (sending.payload == notice || isLostIn(sending, lost)) {
      return null;
    }
    Frame letter = arrive(notice, null);
    if (sending.relays == Frame.Relays.ANY) {
      sending.via = new Lost(MessageClasses.unwrap(lost));
    }
    return letter;
  }

  private static boolean isLostIn(Frame transport, Object message) {
    return transport.via instanceof Lost lost && lost.content == MessageClasses.unwrap(message);
  }

  /** A typed group router has another actor publish its notice, which then has no stamp at hand. */
  public static void dropped(Object notice) {
    Frame frame = Frames.current().top();
    if (frame.isFrameworks()
        && frame.traced != null
        && Framework.nameOf(frame.traced.frameworkClass)
            .startsWith("actor.typed.internal.routing.")) {
      Frame letter = arrive(notice, null);
      if (letter != null) {
        // The notice is the router's answer to what it has in hand, and listeners receive that.
        frame.causelineCarry(letter.record, letter.tick, frame.payload);
        frame.answering = false;
        Frame.leave(letter);
      }
    }
  }

  /** A {@code Done} with no past is the framework's own. */
  private static boolean isApplications(Object payload, Frame letter) {
    return MessageClasses.kindOf(payload) == Kind.APPLICATION
        || (MessageClasses.isCommon(payload) && !Stamps.hasNoPast(letter.record, letter.tick));
  }

  /**
   * The message was sent earlier. Its stamp is known only if that is what the thread is handling.
   */
  private static Frame noticed(Object notice, Object lost) {
    Frame outer = Frames.current().top();
    Activation activation = outer.activation();
    Object content = MessageClasses.unwrap(lost);
    Frame frame = outer.stack.next();
    boolean dropped = activation != null && activation.drop(lost);
    if (dropped || outer.passesOn(content)) {
      frame.causelineCarry(
          outer.record, outer.tick, outer.payload == null ? content : outer.payload);
    } else {
      frame.causelineCarry(Stamp.NONE, 0, content);
    }
    Gone owner = dropped && isLeftInStash(notice, outer) ? Gone.Stopping.in(outer.context) : null;
    frame.push(Frame.Mode.FRAMEWORK, Frame.Relays.ANY);
    frame.via = owner;
    return frame;
  }

  /** A typed actor that stops while it unstashes names itself as the recipient of the rest. */
  private static boolean isLeftInStash(Object notice, Frame actor) {
    return actor.traced != null
        && actor.traced.typed
        && isDeadLetter(notice)
        && actor.traced.equals(Deaths.tracedActorOf(Reflect.call(notice, "recipient")));
  }

  private static boolean isDeadLetter(Object message) {
    return Framework.nameOf(message.getClass()).equals("actor.DeadLetter");
  }
}
