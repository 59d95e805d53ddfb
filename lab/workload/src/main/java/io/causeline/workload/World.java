package io.causeline.workload;

import io.causeline.workload.Message.Service;

/**
 * The freight network's size, and every seeded choice in it. A choice is a pure function of the
 * seed and a shipment's number, so actors on different machines agree without talking.
 */
public final class World {
  /** No truck comes later than this after its booking. */
  public static final double LONGEST_WAIT_SECONDS = 71;

  /** Messages in an average flow, with its share of background traffic. */
  static final double MESSAGES_PER_FLOW = 41;

  private static final double MEAN_FLOW_SECONDS = 15;
  private static final int BUSY_KINDS = 7;
  private static final int RATE_PER_BUSY_ACTOR = 5_000;
  private static final int TRUCKS_PER_DOCK = 100;
  private static final double ZIPF_EXPONENT = 0.9;

  private static final int HOP_MS_MAX = 400;
  private static final int DETOUR_HOPS_MIN = 200;
  private static final double STANDARD_SHARE = 0.75;
  private static final double EXPRESS_SHARE = 0.05;

  /** How a shipment hears of its payment. */
  enum AckRoute {
    DIRECT,
    /** The ledger gets the ack, and passes word on with no key. */
    BY_LEDGER,
    /** The ledger gets the ack, and the payment then sends word with no key by another way. */
    BESIDE_LEDGER
  }

  private enum Choice {
    SERVICE,
    TRUCK,
    AMOUNT,
    WAIT,
    LONG_WAIT,
    TRANSIT,
    CHECKS,
    CUSTOMS,
    BAY,
    SPARE_BAY,
    CANCEL,
    CLAIM,
    PLANT,
    HUB,
    HARDSHIP,
    OLD_ACK
  }

  private final long seed;
  private final long trucks;
  private final long docks;
  private final int hubsPerKind;
  private final double zipfSpan;
  private final Hardships hardships;

  /**
   * @param actors live actors to aim for; trucks and docks make up what open flows leave
   */
  public World(long seed, Load load, long actors) {
    long rate = load.rate();
    hardships = load.hardships();
    this.seed = mix(seed);
    long inFlows = (long) (2 * rate / MESSAGES_PER_FLOW * MEAN_FLOW_SECONDS);
    trucks = Math.max(4 * TRUCKS_PER_DOCK, actors - inFlows);
    docks = trucks / TRUCKS_PER_DOCK;
    hubsPerKind = (int) Math.max(2, Math.ceil((double) rate / RATE_PER_BUSY_ACTOR / BUSY_KINDS));
    zipfSpan = Math.pow((double) trucks + 1, 1 - ZIPF_EXPONENT) - 1;
  }

  /** The reference load's number of live actors, scaled to a rate. */
  public static long referenceActors(long rate) {
    return rate * 4 / 3;
  }

  /** Makes an actor's logic. */
  public Actor spawn(Kind kind, long id) {
    return switch (kind) {
      case GATEWAY -> new Gateway(this, id);
      case SHIPMENT -> new Shipment(this, id);
      case PAYMENT -> new Payment(this, id);
      case CLAIM -> new Claim(this, id);
      case ARCHIVE, PRINTER -> new Archive(this, id);
      case TRUCK -> new Truck(this, id);
      case DOCK -> new Dock(this, id);
      case YARD -> new Yard(this, id);
      case PRICING, BANK, LEDGER, CUSTOMS, PLANNER, TRACKER -> new Hub(this, id);
    };
  }

  long trucks() {
    return trucks;
  }

  long hub(Kind kind, long key) {
    return (long) (draw(key * 16 + kind.ordinal(), Choice.HUB) * hubsPerKind);
  }

  long nextHub(long hub) {
    return (hub + 1) % hubsPerKind;
  }

  /** A truck, drawn by the inverse of Zipf's distribution. */
  long truck(long key) {
    double rank = Math.pow(1 + draw(key, Choice.TRUCK) * zipfSpan, 1 / (1 - ZIPF_EXPONENT));
    return Math.min(trucks, (long) rank) - 1;
  }

  /** The truck's home dock, which inherits its trucks' skew. */
  long dock(long truck) {
    return truck % docks;
  }

  long otherTruckAtDock(long truck) {
    return truck >= docks ? truck - docks : truck + docks;
  }

  long amount(long shipment) {
    return 100 + (long) (draw(shipment, Choice.AMOUNT) * 20_000);
  }

  /** A shipment's service. */
  public Service service(long shipment) {
    double draw = draw(shipment, Choice.SERVICE);
    return switch (Script.of(shipment)) {
      case ACK_THROUGH_UNRELATED, ACK_AWAITED_OUTSIDE -> Service.STANDARD;
      case BONDED_ACK_BY_LEDGER, BONDED_TRUCK_EARLY -> Service.BONDED;
      case EXPRESS_WAITS_FOR_TRUCK, CONFIRMED_TWICE, CONFIRMED_AGAIN_LATER, ACK_JUST_IN_TIME ->
          Service.EXPRESS;
      default ->
          draw < EXPRESS_SHARE
              ? Service.EXPRESS
              : draw < 1 - STANDARD_SHARE ? Service.BONDED : Service.STANDARD;
    };
  }

  /** Whether the release follows the truck's arrival. If not, the ack itself sets it off. */
  boolean waitsForTruck(long shipment) {
    Script script = Script.of(shipment);
    return service(shipment) != Service.EXPRESS
        || script.skipsAck()
        || script == Script.EXPRESS_WAITS_FOR_TRUCK;
  }

  /** The time from a booking to its truck's arrival. */
  public double waitSeconds(long shipment) {
    double draw = draw(shipment, Choice.WAIT);
    if (hasOldAck(shipment)) {
      return hardships.oldAckSeconds() * (1 + draw / 10) + 1;
    }
    return switch (Script.of(shipment)) {
      case PLAIN ->
          draw(shipment, Choice.LONG_WAIT) < 0.11
              ? LONGEST_WAIT_SECONDS - 10 * draw
              : Math.min(55, -9 * Math.log(1 - draw));
      case BONDED_TRUCK_EARLY -> 0;
      default -> 2 * draw;
    };
  }

  /** The same flows take the longest waits whatever their script, so bugs are among them. */
  private boolean hasOldAck(long shipment) {
    return hardships.oldAckSeconds() > 0
        && Script.of(shipment) != Script.BONDED_TRUCK_EARLY
        && draw(shipment, Choice.OLD_ACK) * (1 - EXPRESS_SHARE) < 1.0 / 3;
  }

  /**
   * How long a message waits. It is the same for each from one node to one actor, so none
   * overtakes.
   */
  public long hopMs(int fromNode, Kind kind, long id) {
    if (!hardships.awkward() && !hardships.slowHops()) {
      return 0;
    }
    long route = mix(mix(id * 16 + kind.ordinal()) + fromNode);
    // One route in n takes n ms or more.
    long tail = Math.min(HOP_MS_MAX, (1 << 20) / ((route >>> 44) + 1));
    return (hardships.awkward() ? 10 + Math.floorMod(route, 41) : 0)
        + (hardships.slowHops() && !kind.isNodeLocal() ? tail : 0);
  }

  /** An actor's id, as its agent sees it. */
  public String shown(long id) {
    return hardships.textIds() ? TextIds.of(id) : Long.toString(id);
  }

  /** A message, as an agent sees it. */
  public Object shown(Message message) {
    return hardships.textIds() ? TextIds.of(message) : message;
  }

  /** How many busy actors a shipment's clearance passes through first. */
  int detourHops(long shipment) {
    double draw = draw(shipment, Choice.HARDSHIP);
    return hardships.awkward() && draw < 0.01 ? DETOUR_HOPS_MIN + (int) (draw * 4_000) : 0;
  }

  /** The dearer services' rules forbid any route but the direct one. */
  AckRoute ackRoute(long shipment) {
    if (!hardships.awkward()
        || Script.of(shipment) != Script.PLAIN
        || service(shipment) != Service.STANDARD) {
      return AckRoute.DIRECT;
    }
    double draw = draw(~shipment, Choice.HARDSHIP) * STANDARD_SHARE;
    return draw < 1.0 / 6
        ? AckRoute.BY_LEDGER
        : draw < 1.0 / 3 ? AckRoute.BESIDE_LEDGER : AckRoute.DIRECT;
  }

  /** The messages that a flow's hardships add to it. */
  int extraMessages(long shipment) {
    int detour = detourHops(shipment);
    return (detour == 0 ? 0 : detour + 1) + (ackRoute(shipment) == AckRoute.DIRECT ? 0 : 2);
  }

  long transitMs(long shipment) {
    return 100 + (long) (draw(shipment, Choice.TRANSIT) * 700);
  }

  /** How many steps a truck takes after the one that receives its release, until it confirms. */
  int checks(long shipment) {
    return switch (Script.of(shipment)) {
      case CONFIRM_AT_STEP_5 -> 4;
      case CONFIRM_AT_STEP_6 -> 5;
      default -> (int) (draw(shipment, Choice.CHECKS) * 3);
    };
  }

  boolean needsPermit(long shipment) {
    return switch (Script.of(shipment)) {
      case OFFICE_VOTES_TWICE, ONE_OFFICE_REFUSES, ONE_NOTICE, TWO_NOTICES -> true;
      default -> isPlainAnd(shipment, Choice.CUSTOMS, 0.1);
    };
  }

  boolean needsBay(long shipment) {
    return switch (Script.of(shipment)) {
      case BAY_SOLD_BY_TWO_YARDS, BAY_NOT_VACATED, BAY_HANDED_OVER -> true;
      default -> isPlainAnd(shipment, Choice.BAY, 0.05);
    };
  }

  boolean takesSpareBay(long shipment) {
    return isPlainAnd(shipment, Choice.SPARE_BAY, 0.5);
  }

  boolean isCancelled(long shipment) {
    return switch (Script.of(shipment)) {
      case RELEASED_AFTER_CANCEL, REBOOKED_AFTER_CANCEL -> true;
      default -> isPlainAnd(shipment, Choice.CANCEL, 0.02);
    };
  }

  boolean isRefunded(long shipment) {
    Script script = Script.of(shipment);
    return script == Script.CONFIRM_CAUSES_REFUND
        || script == Script.REFUND_AFTER_CONFIRM
        || (script == Script.PLAIN && isCancelled(shipment));
  }

  boolean hasClaim(long shipment) {
    return switch (Script.of(shipment)) {
      case CLAIM_TOO_SLOW, CLAIM_JUST_IN_TIME, CLAIM_UNPAID -> true;
      default -> isPlainAnd(shipment, Choice.CLAIM, 0.03);
    };
  }

  /** Whether this is the one flow that is picked from its block of {@code every} flows. */
  boolean isPicked(long flow, long every) {
    return flow % every == (long) (draw(flow / every * 31 + every, Choice.PLANT) * every);
  }

  long seed() {
    return seed;
  }

  private boolean isPlainAnd(long shipment, Choice choice, double share) {
    return Script.of(shipment) == Script.PLAIN && draw(shipment, choice) < share;
  }

  private double draw(long key, Choice choice) {
    return (mix(seed + (key * 16 + choice.ordinal()) * 0x9E3779B97F4A7C15L) >>> 11) * 0x1.0p-53;
  }

  /** Scatters a number's bits, as SplitMix64 does. */
  public static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}
