package io.causeline.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * What is special about one flow: nothing, a planted bug, or a near miss. A shipment number's last
 * two digits are its script's ordinal, so every actor, and a reader of a report, can tell.
 */
public enum Script {
  PLAIN(Outcome.HEALTHY, 0),

  /** The ack goes to a busy ledger, up to 2 s before a release that does not wait for it. */
  ACK_TO_BUSY_ACTOR(Outcome.BUG, 8),
  /** The ack is earlier on the clock, but goes to an actor that tells nobody. */
  ACK_UNHEARD(Outcome.BUG, 5),
  ACK_AFTER_RELEASE(Outcome.BUG, 4),
  CONFIRM_AT_STEP_6(Outcome.BUG, 6),
  /** The shipment hears of the payment only by way of the ledger. */
  BONDED_ACK_BY_LEDGER(Outcome.BUG, 1),
  /** The ack precedes the release, but the truck's arrival causes it. */
  EXPRESS_WAITS_FOR_TRUCK(Outcome.BUG, 1),
  DELIVERED_UNCONFIRMED(Outcome.BUG, 1),
  WRONG_INVOICE(Outcome.BUG, 1),
  ACK_TOO_SLOW(Outcome.BUG, 1),
  INVOICE_AT_STEP_4(Outcome.BUG, 1),
  ACK_BEFORE_DEBIT(Outcome.BUG, 1),
  CONFIRMED_TWICE(Outcome.BUG, 1),
  OFFICE_VOTES_TWICE(Outcome.BUG, 1),
  ONE_NOTICE(Outcome.BUG, 1),
  BAY_SOLD_BY_TWO_YARDS(Outcome.BUG, 1),
  BAY_NOT_VACATED(Outcome.BUG, 1),
  RELEASED_AFTER_CANCEL(Outcome.BUG, 1),
  CONFIRM_CAUSES_REFUND(Outcome.BUG, 1),
  CLAIM_TOO_SLOW(Outcome.BUG, 1),
  CLAIM_UNPAID(Outcome.BUG, 1),
  RETRY_TOO_SLOW(Outcome.BUG, 1),
  LABEL_COPIED_LATE(Outcome.BUG, 1),
  TRUCK_SWAPPED_SILENTLY(Outcome.BUG, 1),

  /** The ack, up to 2 s old, reaches the dock only through messages that it did not cause. */
  ACK_THROUGH_UNRELATED(Outcome.NEAR_MISS, 1),
  CONFIRM_AT_STEP_5(Outcome.NEAR_MISS, 3),
  /** A bonded shipment's truck comes before the ack, and its arrival is stashed. */
  BONDED_TRUCK_EARLY(Outcome.NEAR_MISS, 1),
  INVOICE_CORRECTED(Outcome.NEAR_MISS, 1),
  /** An express ack is sent from a timer, shortly before its deadline. */
  ACK_JUST_IN_TIME(Outcome.NEAR_MISS, 1),
  INVOICE_AT_STEP_3(Outcome.NEAR_MISS, 1),
  CONFIRMED_AGAIN_LATER(Outcome.NEAR_MISS, 1),
  ONE_OFFICE_REFUSES(Outcome.NEAR_MISS, 1),
  TWO_NOTICES(Outcome.NEAR_MISS, 1),
  BAY_HANDED_OVER(Outcome.NEAR_MISS, 1),
  REBOOKED_AFTER_CANCEL(Outcome.NEAR_MISS, 1),
  /** The confirmation precedes the refund without causing it. */
  REFUND_AFTER_CONFIRM(Outcome.NEAR_MISS, 1),
  CLAIM_JUST_IN_TIME(Outcome.NEAR_MISS, 1),
  RETRY_JUST_IN_TIME(Outcome.NEAR_MISS, 1),
  LABEL_COPIED_FIRST(Outcome.NEAR_MISS, 1),
  TRUCK_SWAP_ANNOUNCED(Outcome.NEAR_MISS, 1),

  /** Nobody hears the ack. It comes before the release only because the outside waits for it. */
  ACK_AWAITED_OUTSIDE(Outcome.HEALTHY, 0);

  /** Whether a script breaks a reference rule. */
  public enum Outcome {
    HEALTHY,
    BUG,
    NEAR_MISS
  }

  /** The delays on either side of the reference rules' 5 s deadlines. */
  static final long JUST_IN_TIME_MS = 4_000;

  static final long TOO_SLOW_MS = 5_500;

  private static final int RADIX = 100;
  private static final Script[] ALL = values();

  private final Outcome outcome;
  private final int weight;

  Script(Outcome outcome, int weight) {
    this.outcome = outcome;
    this.weight = weight;
  }

  public Outcome outcome() {
    return outcome;
  }

  /** The script that a shipment follows. */
  public static Script of(long shipment) {
    return ALL[(int) (shipment % RADIX)];
  }

  /** The flow that a shipment belongs to. */
  public static long flowOf(long shipment) {
    return shipment / RADIX;
  }

  /** The number of the shipment that follows this script in the given flow. */
  public long shipment(long flow) {
    return flow * RADIX + ordinal();
  }

  /** A number that belongs to the same flow as the shipment, and that nobody booked. */
  static long phantomOf(long shipment) {
    return shipment - shipment % RADIX + RADIX - 1;
  }

  public static boolean isPhantom(long shipment) {
    return shipment == phantomOf(shipment);
  }

  /** Whether the shipment asks for its release with no word of the payment. */
  boolean skipsAck() {
    return this == ACK_TO_BUSY_ACTOR
        || this == ACK_UNHEARD
        || this == ACK_AFTER_RELEASE
        || this == ACK_THROUGH_UNRELATED
        || this == ACK_AWAITED_OUTSIDE;
  }

  /** The scripts with that outcome, each as often as its weight. Dealt in turn, none is missed. */
  static List<Script> deck(Outcome outcome, long seed) {
    List<Script> deck = new ArrayList<>();
    for (Script script : ALL) {
      if (script.outcome == outcome) {
        deck.addAll(Collections.nCopies(script.weight, script));
      }
    }
    Collections.shuffle(deck, new Random(seed));
    return deck;
  }
}
