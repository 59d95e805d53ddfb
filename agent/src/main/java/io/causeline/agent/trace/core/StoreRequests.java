package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An actor's open requests to save a snapshot, or to delete snapshots or events. A store keeps no
 * past, but its answer repeats what was asked, which leads back to the step that asked.
 */
public final class StoreRequests {
  /** The cause of the answers to one request, or to several that are alike. */
  private static final class Asked {
    final OwnCarrier cause = new OwnCarrier();
    int unanswered;
  }

  private final Map<String, Asked> open = new HashMap<>(2);

  private StoreRequests() {}

  /** Notes a request that the running actor is about to send. */
  public static void ask(Object request) {
    Frame frame = Frames.current().top();
    TracedActor traced = frame.traced;
    if (frame.mode != Frame.Mode.ACTOR || traced == null) {
      return;
    }
    if (traced.storeRequests == null) {
      traced.storeRequests = new StoreRequests();
    }
    Asked asked =
        traced.storeRequests.open.computeIfAbsent(subjectOf(request), none -> new Asked());
    if (asked.unanswered++ == 0) {
      frame.activation.mark(asked.cause);
    } else {
      giveUnknownCauses(frame, request, asked.cause);
    }
  }

  /** Answers that are alike may come in any order, so they count as those of a service. */
  private static void giveUnknownCauses(Frame frame, Object request, OwnCarrier answer) {
    frame.sendBuiltIn(BuiltIn.REQUEST, answer);
    ActorState store = new ActorState(null, "store", request.getClass(), () -> "");
    store.opaque = true;
    Context context = new Context();
    Node.recorder().step(context, store, BuiltIn.REQUEST, answer.record, answer.tick);
    Node.recorder().send(context, BuiltIn.COMPLETION);
    answer.causelineCarry(context.stampId(), context.stampBits(), null);
  }

  /** Gives an answer its cause. The envelope keeps that, since it may be stashed and come again. */
  public static void stampAnswer(TracedActor traced, Parcel envelope) {
    StoreRequests requests = traced.storeRequests;
    if (requests == null || envelope.causelinePayload() == BuiltIn.PERSISTED) {
      return;
    }
    String subject = subjectOf(envelope.causelineMessage());
    Asked asked = requests.open.get(subject);
    if (asked != null) {
      envelope.causelineCarry(asked.cause.record, asked.cause.tick, BuiltIn.PERSISTED);
      if (--asked.unanswered == 0) {
        requests.open.remove(subject);
        traced.storeRequests = requests.open.isEmpty() ? null : requests;
      }
    }
  }

  /** What a request and its answer have in common. Null for any other message. */
  private static @Nullable String subjectOf(Object message) {
    return switch (Framework.nameOf(message.getClass())) {
      case "persistence.SnapshotProtocol$SaveSnapshot",
          "persistence.SaveSnapshotSuccess",
          "persistence.SaveSnapshotFailure" ->
          "save " + Reflect.call(message, "metadata", "sequenceNr");
      case "persistence.SnapshotProtocol$DeleteSnapshot",
          "persistence.DeleteSnapshotSuccess",
          "persistence.DeleteSnapshotFailure" ->
          "delete " + Reflect.call(message, "metadata", "sequenceNr");
      case "persistence.SnapshotProtocol$DeleteSnapshots",
          "persistence.DeleteSnapshotsSuccess",
          "persistence.DeleteSnapshotsFailure" ->
          "delete " + Reflect.call(message, "criteria");
      case "persistence.JournalProtocol$DeleteMessagesTo",
          "persistence.DeleteMessagesSuccess",
          "persistence.DeleteMessagesFailure" ->
          "delete events " + Reflect.call(message, "toSequenceNr");
      default -> null;
    };
  }
}
