package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.base.Sites;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One of reliable delivery's actors. It is transport for the application's messages: each keeps the
 * stamp of its first send, however it is buffered, split or repeated.
 *
 * <p>Confirmations and demand make an order of the controller's own, which no such message enters
 * the next controller with. So demand follows the confirmations that released it, and a delivery
 * those of its own consumer, but two consumers stay unordered. See
 * journal/decisions/reliable-delivery.md.
 */
public final class Controller {
  private static final List<String> PACKAGES =
      List.of("actor.typed.delivery.", "cluster.sharding.typed.delivery.");

  /** What a message is to a controller. */
  private enum Part {
    /** It holds one of the application's messages, on the producer's side. */
    CARGO,
    /** The same with a sequence number, on its way to the consumer's controller. */
    SEQUENCED,
    DELIVERY,
    /** A durable queue has stored one of the application's messages. */
    STORED,
    DEMAND,
    /** A consumer confirms its delivery. */
    CONFIRMATION,
    /** A consumer's controller says up to which sequence number all is confirmed. */
    CONFIRMED,
    /** A producer is told that its message is confirmed or stored. */
    RECEIPT,
    OTHER
  }

  /**
   * The receipt that a controller of sharding or work pulling awaits from its child, which puts the
   * stamp here. If the ask has timed out, the parent learns of it only by a later message.
   */
  private static final class Receipt extends OwnCarrier {}

  private static final ClassFacts<Part> PARTS = ClassFacts.from(Controller::partOf);

  private final TracedActor traced;

  /**
   * The first send of the application's message that it is dealing with. Blank if unknown. Its
   * payload may be a {@link Receipt}.
   */
  private final OwnCarrier subject = new OwnCarrier();

  /** That of the latest delivery, which a new consumer gets again. */
  private final OwnCarrier delivered = new OwnCarrier();

  /** The first sends that a producer's controller may repeat, by their first sequence numbers. */
  private final NavigableMap<Long, OwnCarrier> unconfirmed = new TreeMap<>();

  /** The sequence number for which such a controller has asked. It is 0 in any other. */
  private long demanded;

  private long confirmed;

  /** The number that the message in hand confirms, with all before it. */
  private long confirmedNow;

  /** Where a consumer's controller has taken its latest confirmation. */
  private final OwnCarrier confirmation = new OwnCarrier();

  /** Null during its set-up. */
  private @Nullable Part inHand;

  Controller(TracedActor traced) {
    this.traced = traced;
  }

  static boolean isOne(Class<?> type) {
    return Framework.startsWithAny(Framework.nameOf(type), PACKAGES);
  }

  /** Notes that the running actor is set up as a controller. */
  public static void setUp() {
    TracedActor actor = Frames.current().top().traced;
    if (actor != null) {
      actor.beginControlling();
    }
  }

  /** Notes the message that the frame's actor is given. Each interceptor gives it once more. */
  public static void noteMessage(Frame frame, Object message) {
    if (frame.traced != null && frame.traced.controller != null) {
      frame.traced.controller.take(frame, message);
    }
  }

  /** Notes an entry in which the running controller keeps its subject. */
  public static void keep(Carrier entry) {
    Controller controller = running();
    if (controller != null) {
      Stamps.copy(controller.subject, entry);
    }
  }

  /** Notes that the running controller takes such an entry up again. */
  public static void takeUp(Carrier entry) {
    Controller controller = running();
    if (controller != null) {
      Stamps.copy(entry, controller.subject);
    }
  }

  /** Enters the application's function that makes a sharded consumer, as a continuation. */
  public static @Nullable Frame beginFactory() {
    Controller controller = running();
    if (controller == null) {
      return null;
    }
    Frame frame = Frames.current().top();
    OwnCarrier call = new OwnCarrier();
    controller.send(frame, BuiltIn.REQUEST, call);
    long turn = frame.stack.newTurn(false);
    return Continuation.begin(
        new SetUp(
            BuiltIn.REQUEST, call.record, call.tick, turn, controller.traced, null, Sites.NONE));
  }

  private static @Nullable Controller running() {
    TracedActor actor = Frames.current().top().traced;
    return actor == null ? null : actor.controller;
  }

  private void take(Frame frame, Object message) {
    Part part = PARTS.get(message.getClass());
    inHand = part;
    if (part == Part.CARGO) {
      Object receipt = message instanceof Holder fromParent ? fromParent.causelineHeld() : null;
      subject.causelineCarry(frame.record, frame.tick, demanded == 0 ? new Receipt() : receipt);
    } else if (part == Part.SEQUENCED) {
      subject.causelineCarry(frame.record, frame.tick, null);
    } else if (part == Part.STORED) {
      Stamps.copy((Carrier) Reflect.call(message, "messageSent"), subject);
    } else {
      subject.causelineCarry(Stamp.NONE, 0, null);
    }
    if (part == Part.CARGO && demanded != 0) {
      OwnCarrier first = new OwnCarrier();
      Stamps.copy(subject, first);
      unconfirmed.put(demanded, first);
      Long stillNeeded = unconfirmed.floorKey(confirmed + 1);
      unconfirmed.headMap(stillNeeded == null ? 0 : stillNeeded).clear();
    } else if (part == Part.CONFIRMED) {
      confirmedNow = Reflect.callLong(message, "confirmedSeqNr");
      confirmed = Math.max(confirmed, confirmedNow);
    }
    // A consumer's controller holds later messages back, and no delivery comes after those.
    if (part != Part.SEQUENCED && hasPast(frame)) {
      enterOwnOrder(frame);
      if (part == Part.CONFIRMATION) {
        Node.recorder().mark(frame.context);
        confirmation.causelineCarry(frame.context.stampId(), frame.context.stampBits(), null);
      }
    }
  }

  /** Stamps a message that this controller has made. */
  void send(Frame frame, Object message, OwnCarrier out) {
    Part part = PARTS.get(message.getClass());
    if (message == BuiltIn.TIMER) {
      // It is armed again and again, and would keep one message's past alive for ever.
      out.causelineCarry(Stamp.NONE, Stamps.NO_PAST, message);
    } else if (part == Part.CARGO) {
      passOn(frame, message, out);
    } else if (part == Part.SEQUENCED) {
      Carrier first = firstSendOf(Reflect.callLong(message, "seqNr"));
      out.causelineCarry(first.causelineRecord(), first.causelineTick(), message);
    } else if (part == Part.DELIVERY) {
      deliver(frame, message, out);
    } else if (part == Part.RECEIPT && inHand != null) {
      acknowledge(frame, message, out);
    } else if (part == Part.DEMAND) {
      demand(frame, message, out);
    } else {
      enterOwnOrder(frame);
      frame.recordDeferred();
      if (part == Part.CONFIRMED && inHand != Part.CONFIRMATION && !Stamps.isBlank(confirmation)) {
        // It says so again, as at a retry, and that may make up for a message that was lost.
        Node.recorder()
            .join(frame.context, BuiltIn.REQUEST, confirmation.record, confirmation.tick);
      }
      sendFrom(frame.context, message, out);
    }
  }

  private void passOn(Frame frame, Object cargo, OwnCarrier out) {
    if (cargo instanceof Holder toChild) {
      toChild.causelineHold(subject.payload);
    } else if (inHand == Part.OTHER && hasPast(frame)) {
      // Work pulling takes a job back, since it has heard that its worker is gone.
      Context context = frame.context;
      context.push();
      try {
        beginStrand(context, subject);
        Node.recorder().waited(context, BuiltIn.REQUEST, frame.record, frame.tick);
        sendFrom(context, cargo, out);
      } finally {
        context.pop();
      }
      return;
    }
    out.causelineCarry(subject.record, subject.tick, cargo);
  }

  /** Blank for one that a durable queue has kept from an earlier run. */
  private Carrier firstSendOf(long sequenceNumber) {
    Map.Entry<Long, OwnCarrier> entry = unconfirmed.floorEntry(sequenceNumber);
    return entry == null ? new OwnCarrier() : entry.getValue();
  }

  private void deliver(Frame frame, Object delivery, OwnCarrier out) {
    if (inHand == Part.SEQUENCED) {
      Stamps.copy(subject, delivered);
    }
    Context context = frame.context;
    context.push();
    try {
      enter(context, Stamp.NONE, 0);
      Node.recorder().send(context, BuiltIn.REQUEST);
      long confirmations = context.stampId();
      long tick = context.stampBits();
      beginStrand(context, delivered);
      Node.recorder().waited(context, BuiltIn.REQUEST, confirmations, tick);
      sendFrom(context, delivery, out);
    } finally {
      context.pop();
    }
  }

  /** One confirmation may release the receipts of many messages. Each has its own as a cause. */
  private void acknowledge(Frame frame, Object receipt, OwnCarrier out) {
    Context context = frame.context;
    context.push();
    try {
      Carrier first = receipt instanceof Long number ? firstSendOf(number) : subject;
      Receipt awaited = first.causelinePayload() instanceof Receipt it ? it : null;
      beginStrand(context, first);
      if (inHand == Part.STORED || (receipt instanceof Long number && number == confirmedNow)) {
        joinIfAny(context, frame);
      } else if (awaited != null && !Stamps.isBlank(awaited)) {
        joinIfAny(context, awaited);
        if (hasPast(frame) && frame.record != awaited.record) {
          Node.recorder().waited(context, BuiltIn.REQUEST, frame.record, frame.tick);
        }
      } else {
        // Its own confirmation was lost, and lies somewhere before this later one.
        joinIfAny(context, frame);
        joinIfAny(context, UnknownCauses.after(context, traced));
      }
      sendFrom(context, receipt, out);
      if (awaited != null && receipt instanceof Long) {
        awaited.causelineCarry(out.record, out.tick, null);
      }
    } finally {
      context.pop();
    }
  }

  private static void joinIfAny(Context context, Carrier send) {
    if (!Stamps.hasNoPast(send.causelineRecord(), send.causelineTick())) {
      Node.recorder().join(context, BuiltIn.REQUEST, send.causelineRecord(), send.causelineTick());
    }
  }

  /** It has no cause, or each of a producer's messages would cause all its later ones. */
  private void demand(Frame frame, Object request, OwnCarrier out) {
    if (Framework.nameOf(request.getClass()).endsWith(".ProducerController$RequestNext")) {
      demanded = Reflect.callLong(request, "currentSeqNr");
    }
    enterOwnOrder(frame);
    Context context = frame.context;
    if (traced.parent instanceof TracedActor outer && outer.isController()) {
      // No producer gets it.
      sendFrom(context, request, out);
      return;
    }
    context.push();
    try {
      enter(context, Stamp.NONE, 0);
      sendFrom(context, request, out);
    } finally {
      context.pop();
    }
  }

  private void enterOwnOrder(Frame frame) {
    if (!frame.answering) {
      frame.answering = true;
      frame.saveContext();
      boolean caused = hasPast(frame) && inHand != Part.SEQUENCED;
      long cause = frame.record == Stamp.NONE ? Stamp.UNKNOWN : frame.record;
      enter(frame.context, caused ? cause : Stamp.NONE, caused ? frame.tick : 0);
      Node.recorder().mark(frame.context);
    }
  }

  private void enter(Context context, long cause, long tick) {
    traced.describeAsFrameworks();
    Node.recorder().enter(context, traced, BuiltIn.REQUEST, cause, tick);
  }

  private void beginStrand(Context context, Carrier send) {
    Recorder recorder = Node.recorder();
    long record = send.causelineRecord();
    long tick = send.causelineTick();
    if (Stamps.hasNoPast(record, tick)) {
      recorder.root(context, Activation.FRAMEWORK_THREAD, BuiltIn.REQUEST);
      record = context.stampId();
      tick = context.stampBits();
    }
    traced.describeAsFrameworks();
    recorder.strand(context, traced, BuiltIn.REQUEST, record, tick);
  }

  private static void sendFrom(Context context, Object message, OwnCarrier out) {
    Node.recorder().send(context, MessageClasses.asRecorded(message));
    out.causelineCarry(context.stampId(), context.stampBits(), message);
  }

  private static boolean hasPast(Frame frame) {
    return !Stamps.hasNoPast(frame.record, frame.tick);
  }

  private static Part partOf(Class<?> type) {
    String name = Framework.nameOf(type);
    if (type == Long.class || name.equals("Done$")) {
      return Part.RECEIPT;
    } else if (name.matches(".*\\.ProducerControllerImpl\\$(Request|Ack)")) {
      return Part.CONFIRMED;
    }
    return switch (isOne(type) ? name.replaceAll("\\$$", "").replaceAll(".*\\$", "") : "") {
      case "Msg", "MessageWithConfirmation", "ResendDurableMsg" -> Part.CARGO;
      case "SequencedMessage" -> Part.SEQUENCED;
      case "Delivery" -> Part.DELIVERY;
      case "Confirmed" -> Part.CONFIRMATION;
      case "StoreMessageSentCompleted" -> Part.STORED;
      case "RequestNext" -> Part.DEMAND;
      default -> Part.OTHER;
    };
  }
}
