"""How far each reference rule looks ahead of its trigger, or behind it, in seconds."""

SHIPMENT_LIFE = 80
"""The reference load's longest shipment waits 71 s for its truck, and ends within 8.5 s more."""

LOOKING_BACK = (
    "paid-release-strict",
    "paid-release-express",
    "ack-from-bank",
    "customs-quorum",
    "bay-vacated",
    "no-refund-for-pickup",
    "claim-paid",
    "lost-label-copied",
    "right-truck",
)

DEADLINES = dict.fromkeys(LOOKING_BACK, 0) | {
    "paid-release": 30,
    "capture-answered": 5,
    "permit-published": 5,
    "claim-closed": 5,
    "payment-retried": 5,
    "no-release-after-cancel": 2,
    "confirmed-once": 1,
    "one-yard-per-bay": 1,
}

CLOCK_ERROR = 0.5
"""A gap is widened by the clocks' error."""

REFERENCE_WINDOWS = {rule: seconds + CLOCK_ERROR for rule, seconds in DEADLINES.items()} | {
    "picked-up": SHIPMENT_LIFE,
    "billed-as-debited": SHIPMENT_LIFE,
}
"""From a trigger to its verdict. `settled-promptly` is left out: its window is in steps alone."""

LOOK_BACKS = {"ack-from-bank": 30, "customs-quorum": 60, "claim-paid": 60, "lost-label-copied": 60}
"""The rules that need an earlier event, and have no `history` to say that a key is new."""
