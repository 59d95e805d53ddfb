"""Reports whose values are hard to store or print. Every later fault must leave them as they are.

They are planted before the load, under a rule of their own, since `verify` knows only the load.
"""

from collections.abc import Iterator
from decimal import Decimal

from .history import History

RULE = """
rule odd-values {
  when any receives Odd(number: n, value: v)
  must be followed by any sends Odd(number: n, value: v) within 1s
}
"""
VALUES = (
    -(2**63),
    2**100,
    Decimal("0.1000000000000000000001"),
    "",
    "042",
    '"\\\n\0</script>',
    "\u202e\U0001f69a",
    "x" * 200,
)


def wrong_values(history: History) -> Iterator[str]:
    """A number equals its own text, so either may stand for it."""
    reports = (sightings[-1].item for sightings in history.reports.values())
    bindings = (report["bindings"] for report in reports if report["rule"] == "odd-values")
    given = {each["n"]: each["v"] for each in bindings}
    for number, value in enumerate(VALUES):
        if number not in given:
            yield f"no report has {value!r}"
        elif str(given[number]) != str(value):
            yield f"{value!r} is reported as {given[number]!r}"
