package io.causeline.agent.trace.core;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Spellings;
import io.causeline.agent.trace.sharding.Extractors;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Unrecorded;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows the recorder each event that may be {@link Unrecorded}, in case a rule names it. */
public final class Omissions {

  /** The envelopes that sharding has held back here. */
  private static final IdentityTable<Foreseen> HELD = new IdentityTable<>();

  /** What has been owned up to for the send with this stamp. */
  private record Foreseen(long record, long tick, Set<Class<?>> contents) {}

  private Omissions() {}

  /** Notes an event of the frame's actor, for the message and each wrapper around its content. */
  @DontInline
  public static void note(Frame frame, EventKind event, Object message) {
    for (Object layer = message; layer != null; layer = inside(layer)) {
      if (MessageClasses.kindOf(layer) == Kind.APPLICATION) {
        return;
      }
      noteLayer(frame, event, layer);
      Class<?> spelled =
          MessageClasses.hasOtherSpelling(layer)
              ? Spellings.of(layer.getClass()).orElse(null)
              : null;
      if (spelled != null) {
        Object content = MessageClasses.contentOf(layer);
        Class<?> type =
            content != null && MessageClasses.isFailure(content)
                ? Reflect.call(content, "exception").getClass()
                : spelled;
        Node.recorder().omit(frame.context, frame.owner(), event, type);
      }
    }
  }

  /** The same for that one object, by its own class's name. */
  @DontInline
  public static void noteLayer(Frame frame, EventKind event, Object layer) {
    if (Node.recorder().mayWatchOmitted(layer)) {
      Node.recorder().omit(frame.context, frame.owner(), event, layer.getClass());
    }
  }

  /**
   * Notes that a relay passes on another message than was sent, as a shard's extractor makes it.
   */
  @DontInline
  public static void extracted(Frame relay, Object sent, Object message) {
    if (MessageClasses.isApplications(sent)
        && MessageClasses.isApplications(message)
        && !isForeseen(relay, sent, message.getClass())) {
      Extractors.noteUnwrapped(sent);
      Node.recorder().omitSendInside(relay.context, sent.getClass(), message.getClass());
    }
  }

  /**
   * Notes that a relay holds a message back. If that is an envelope, a verdict on the send of its
   * content cannot wait until the extractor has run.
   */
  public static void heldBack(Frame relay, Object sent) {
    if (relay.traced == null
        || !relay.traced.doesSharding
        || !MessageClasses.isApplications(sent)) {
      return;
    }
    Set<Class<?>> contents = Extractors.contentsAt(relay.traced.instance(), sent);
    for (Class<?> content : contents) {
      if (!isForeseen(relay, sent, content)) {
        Node.recorder().omitSendInside(relay.context, sent.getClass(), content);
      }
    }
    if (!contents.isEmpty()) {
      HELD.update(sent, earlier -> new Foreseen(relay.record, relay.tick, contents));
    }
  }

  private static boolean isForeseen(Frame relay, Object sent, Class<?> content) {
    Foreseen held = HELD.isEmpty() ? null : HELD.get(sent);
    return held != null
        && Stamp.isRecord(held.record)
        && held.record == relay.record
        && held.tick == relay.tick
        && held.contents.contains(content);
  }

  /**
   * Notes what the framework publishes for the running code: a log line, or that it has left a
   * message unhandled.
   */
  @DontInline
  public static void published(Object notice) {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      note(frame, EventKind.SEND, notice);
    }
  }

  /** Notes that the running actor is told something that is no step, and that no actor has sent. */
  public static void told(Object message) {
    Frame frame = Frames.current().top();
    if (frame.activation() != null && Node.recorder().mayWatchOmitted(message)) {
      Class<?> type = message.getClass();
      Node.recorder().omit(frame.context, null, EventKind.SEND, type);
      Node.recorder().omit(frame.context, frame.traced, EventKind.RECEIVE, type);
    }
  }

  private static @Nullable Object inside(Object message) {
    return MessageClasses.kindOf(message) == Kind.WRAPPER
        ? MessageClasses.contentOf(message)
        : null;
  }
}
