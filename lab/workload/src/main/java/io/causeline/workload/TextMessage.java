package io.causeline.workload;

import io.causeline.workload.Message.Answer;
import io.causeline.workload.Message.OfOneCarrier;
import io.causeline.workload.Message.Price;
import io.causeline.workload.Message.Service;

/** Each {@link Message} as an application with {@link TextIds} declares it. */
public sealed interface TextMessage {
  record Order(String shipment) implements TextMessage {}

  record Book(String shipment) implements TextMessage {}

  record GetQuote(String shipment) implements TextMessage {}

  record Quote(String shipment, long amount) implements TextMessage {}

  record Capture(String shipment, Price price) implements TextMessage {}

  record Debit(String shipment, long amount) implements TextMessage {}

  record Debited(String shipment, long amount) implements TextMessage, OfOneCarrier {}

  record Retry(String shipment) implements TextMessage {}

  record Acknowledge(String shipment) implements TextMessage {}

  record CaptureAck(String shipment) implements TextMessage, OfOneCarrier {}

  record Post(long amount) implements TextMessage {}

  record Recheck(String shipment) implements TextMessage {}

  record StillPaid(String shipment) implements TextMessage {}

  record Arrival(String shipment) implements TextMessage {}

  record Arrive(String shipment) implements TextMessage {}

  record AskReady(String shipment) implements TextMessage {}

  record Ready(String shipment) implements TextMessage {}

  record PrintLabel(String shipment) implements TextMessage {}

  record LabelCopy(String shipment) implements TextMessage {}

  record Cancel(String shipment) implements TextMessage {}

  record Cancelled(String shipment) implements TextMessage {}

  record Rebook(String shipment) implements TextMessage {}

  record Inspect(String shipment, int round) implements TextMessage {}

  record Vote(String shipment, int round, int office, Answer answer) implements TextMessage {}

  record Permit(String shipment) implements TextMessage {}

  record Notice(String shipment) implements TextMessage {}

  record FindSlot(String shipment) implements TextMessage {}

  record HoldSlot(String shipment) implements TextMessage {}

  record SlotFound(String shipment) implements TextMessage {}

  record Oversell(String shipment) implements TextMessage {}

  record Handover(String shipment) implements TextMessage {}

  record Grant(String bay, String shipment, String yard) implements TextMessage {}

  record Vacate(String bay, String shipment) implements TextMessage {}

  record RequestRelease(String shipment, String truck) implements TextMessage {}

  record Bulletin(String token, String dock) implements TextMessage {}

  record Swap(String shipment, String truck) implements TextMessage {}

  record DockRelease(String shipment, String truck, Service service) implements TextMessage {}

  record Checklist(String shipment, int left) implements TextMessage {}

  record Reconfirm(String shipment) implements TextMessage {}

  record Confirm(String shipment, String truck) implements TextMessage {}

  record Arrived(String shipment, int looks) implements TextMessage {}

  record FileClaim(String shipment) implements TextMessage {}

  record CloseClaim(String shipment) implements TextMessage {}

  record Payout(String shipment) implements TextMessage {}

  record ClaimClosed(String shipment) implements TextMessage {}

  record Settle(String shipment) implements TextMessage {}

  record Transfer(String shipment, int attempt) implements TextMessage {}

  record Transferred(String shipment, int attempt) implements TextMessage {}

  record Invoice(String shipment, long amount) implements TextMessage {}

  record Refund(String shipment, long amount) implements TextMessage {}

  record Delivered(String shipment) implements TextMessage {}

  record Nudge(String token) implements TextMessage {}

  record Detour(String token, int left) implements TextMessage {}

  record Telemetry(String truck, String reading) implements TextMessage {}

  record Poll(String truck, String reading) implements TextMessage, OfOneCarrier {}

  record Ping(String reading) implements TextMessage, OfOneCarrier {}

  record Position(String truck, String reading) implements TextMessage, OfOneCarrier {}

  record Traffic(String reading) implements TextMessage {}

  record Advisory(String reading) implements TextMessage {}

  record Meter() implements TextMessage {}
}
