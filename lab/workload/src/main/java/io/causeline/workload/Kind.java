package io.causeline.workload;

/** The kinds of actor in the freight domain. */
public enum Kind {
  /** One on each node. Outside traffic enters here. */
  GATEWAY("Gateway"),
  /** One on each node, and already stopped: what is sent to it is a dead letter. */
  PRINTER("Printer"),
  SHIPMENT("Shipment"),
  PAYMENT("Payment"),
  CLAIM("Claim"),
  /** Takes one message for a shipment and tells nobody. */
  ARCHIVE("Archive"),
  TRUCK("Truck"),
  DOCK("Dock"),
  PRICING("Pricing"),
  BANK("Bank"),
  LEDGER("Ledger"),
  CUSTOMS("Customs"),
  PLANNER("Planner"),
  YARD("Yard"),
  TRACKER("Tracker");

  private final String title;

  Kind(String title) {
    this.title = title;
  }

  /** The name that rules and reports use. */
  public String title() {
    return title;
  }

  /** Whether a send to this kind goes to the sender's own node, whatever the id. */
  public boolean isNodeLocal() {
    return this == GATEWAY || this == PRINTER;
  }
}
