# A suggested rule still reported the mended flow (fixed)

**Found by** following the tutorial in a fresh clone. `rules suggest` proposed `through Payments` for the shop's race, where the page shows `through Order`. Under the gate, that rule failed on the mended shop too.

**Cause.** Where a pair has no path, the stops are taken from the fork to the trigger. That walk leaves out the actors of its two ends, since a rule may always pass its own events' actors. But the fork is not one of the rule's events.

**Fix.** The fork's actor is named, unless one of the two events is its own. `TrafficStudiesTest` has the case.
