package io.causeline.workload;

/** Every message of the freight domain. */
public sealed interface Message {
  /** How a shipment travels. Rules hold the dearer services to stricter relations. */
  enum Service {
    STANDARD,
    BONDED,
    EXPRESS
  }

  /** A customs office's verdict. */
  enum Answer {
    YES,
    NO
  }

  /** A message with a field that is the same on all, so that a rule can have one hot key. */
  interface OfOneCarrier {
    default long carrier() {
      return 1;
    }
  }

  /** A nested value, so that a rule can read a nested field. */
  record Price(long amount, long fee) {}

  // Booking and payment

  record Order(long shipment) implements Message {}

  record Book(long shipment) implements Message {}

  record GetQuote(long shipment) implements Message {}

  record Quote(long shipment, long amount) implements Message {}

  record Capture(long shipment, Price price) implements Message {}

  record Debit(long shipment, long amount) implements Message {}

  record Debited(long shipment, long amount) implements Message, OfOneCarrier {}

  record Retry(long shipment) implements Message {}

  record Acknowledge(long shipment) implements Message {}

  record CaptureAck(long shipment) implements Message, OfOneCarrier {}

  record Post(long amount) implements Message {}

  record Recheck(long shipment) implements Message {}

  record StillPaid(long shipment) implements Message {}

  // Clearance

  record Arrival(long shipment) implements Message {}

  record Arrive(long shipment) implements Message {}

  record AskReady(long shipment) implements Message {}

  record Ready(long shipment) implements Message {}

  record PrintLabel(long shipment) implements Message {}

  record LabelCopy(long shipment) implements Message {}

  record Cancel(long shipment) implements Message {}

  record Cancelled(long shipment) implements Message {}

  record Rebook(long shipment) implements Message {}

  record Inspect(long shipment, int round) implements Message {}

  record Vote(long shipment, int round, int office, Answer answer) implements Message {}

  record Permit(long shipment) implements Message {}

  record Notice(long shipment) implements Message {}

  record FindSlot(long shipment) implements Message {}

  record HoldSlot(long shipment) implements Message {}

  record SlotFound(long shipment) implements Message {}

  record Oversell(long shipment) implements Message {}

  record Handover(long shipment) implements Message {}

  record Grant(long bay, long shipment, long yard) implements Message {}

  record Vacate(long bay, long shipment) implements Message {}

  // Release

  record RequestRelease(long shipment, long truck) implements Message {}

  record Bulletin(long token, long dock) implements Message {}

  record Swap(long shipment, long truck) implements Message {}

  record DockRelease(long shipment, long truck, Service service) implements Message {}

  record Checklist(long shipment, int left) implements Message {}

  record Reconfirm(long shipment) implements Message {}

  record Confirm(long shipment, long truck) implements Message {}

  // Delivery

  record Arrived(long shipment, int looks) implements Message {}

  record FileClaim(long shipment) implements Message {}

  record CloseClaim(long shipment) implements Message {}

  record Payout(long shipment) implements Message {}

  record ClaimClosed(long shipment) implements Message {}

  record Settle(long shipment) implements Message {}

  record Transfer(long shipment, int attempt) implements Message {}

  record Transferred(long shipment, int attempt) implements Message {}

  record Invoice(long shipment, long amount) implements Message {}

  record Refund(long shipment, long amount) implements Message {}

  record Delivered(long shipment) implements Message {}

  // The awkward load. A token is a shipment's number under a name that no rule knows

  record Nudge(long token) implements Message {}

  record Detour(long token, int left) implements Message {}

  // Background traffic, which no rule names and which orders unrelated events by accident

  record Telemetry(long truck, long reading) implements Message {}

  record Poll(long truck, long reading) implements Message, OfOneCarrier {}

  record Ping(long reading) implements Message, OfOneCarrier {}

  record Position(long truck, long reading) implements Message, OfOneCarrier {}

  record Traffic(long reading) implements Message {}

  record Advisory(long reading) implements Message {}

  record Meter() implements Message {}
}
