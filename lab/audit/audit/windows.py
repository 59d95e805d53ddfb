"""The longest time, in seconds, from a trigger to its verdict under each reference rule."""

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

# `settled-promptly` is left out: its window is in steps alone.
REFERENCE_WINDOWS = dict.fromkeys(LOOKING_BACK, 0) | {
    "picked-up": SHIPMENT_LIFE,
    "billed-as-debited": SHIPMENT_LIFE,
    "paid-release": 30,
    "capture-answered": 5,
    "permit-published": 5,
    "claim-closed": 5,
    "payment-retried": 5,
    "no-release-after-cancel": 2,
    "confirmed-once": 1,
    "one-yard-per-bay": 1,
}
