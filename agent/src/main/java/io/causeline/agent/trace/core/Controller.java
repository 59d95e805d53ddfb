package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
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
    /** A consumer's controller says up to which sequence number all is confirmed. */
    CONFIRMED,
    /** A producer is told that its message is confirmed or stored. */
    RECEIPT,
    OTHER
  }

  private static final ClassFacts<Part> PARTS = ClassFacts.from(Controller::partOf);

  private final TracedActor traced;

  /** The first send of the application's message that it is dealing with. Blank if unknown. */
  private final OwnCarrier subject = new OwnCarrier();

  /** That of the latest delivery, which a new consumer gets again. */
  private final OwnCarrier delivered = new OwnCarrier();

  /** The first sends that a producer's controller may repeat, by their first sequence numbers. */
  private final NavigableMap<Long, OwnCarrier> unconfirmed = new TreeMap<>();

  /** The sequence number for which such a controller has asked. It is 0 in any other. */
  private long demanded;

  private long confirmed;

  /** Null during its set-up. */
  private @Nullable Part inHand;

  Controller(TracedActor traced) {
    this.traced = traced;
  }

  static boolean isOne(Class<?> type) {
    return Framework.startsWithAny(Framework.nameOf(type), PACKAGES);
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
    if (part == Part.CARGO || part == Part.SEQUENCED) {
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
      confirmed = Math.max(confirmed, Reflect.callLong(message, "confirmedSeqNr"));
    }
    // A consumer's controller holds later messages back, and no delivery comes after those.
    if (part != Part.SEQUENCED && hasPast(frame)) {
      enterOwnOrder(frame);
    }
  }

  /** Stamps a message that this controller has made. */
  void send(Frame frame, Object message, OwnCarrier out) {
    Part part = PARTS.get(message.getClass());
    if (message == BuiltIn.TIMER) {
      // It is armed again and again, and would keep one message's past alive for ever.
      out.causelineCarry(Stamp.NONE, Stamps.NO_PAST, message);
    } else if (part == Part.CARGO) {
      out.causelineCarry(subject.record, subject.tick, message);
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
      sendFrom(frame.context, message, out);
    }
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
      beginStrand(context, receipt instanceof Long number ? firstSendOf(number) : subject);
      if (hasPast(frame)) {
        Node.recorder().join(context, BuiltIn.REQUEST, frame.record, frame.tick);
      }
      sendFrom(context, receipt, out);
    } finally {
      context.pop();
    }
  }

  /** It has no cause, or each of a producer's messages would cause all its later ones. */
  private void demand(Frame frame, Object request, OwnCarrier out) {
    if (Framework.nameOf(request.getClass()).endsWith(".ProducerController$RequestNext")) {
      demanded = Reflect.callLong(request, "currentSeqNr");
    }
    enterOwnOrder(frame);
    Context context = frame.context;
    if (traced.parent instanceof TracedActor outer && outer.controller != null) {
      // No producer gets it, and it may release a receipt in the confirmation's stead.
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
    return switch (isOne(type) ? name.substring(name.lastIndexOf('$') + 1) : "") {
      case "Msg", "MessageWithConfirmation", "ResendDurableMsg" -> Part.CARGO;
      case "SequencedMessage" -> Part.SEQUENCED;
      case "Delivery" -> Part.DELIVERY;
      case "StoreMessageSentCompleted" -> Part.STORED;
      case "RequestNext" -> Part.DEMAND;
      default -> Part.OTHER;
    };
  }
}
