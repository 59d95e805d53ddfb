# A webhook's last word of a gap was an older version (tide-5)

**Found by** the check of a record of clients' requests, in two runs with edits of rules.

**How it showed.** A receiver was told of a gap of 36 rules, and then of the same gap with 33 and an earlier end.

**Cause.** `LastingGaps` holds versions back by their reason, rules and nodes. A gap that gained rules was held in several places, and the older ones fell due after the newer was posted.

**Fix.** Each version replaces any that is held, wherever that is.

**Cost.** None was measured.

**Test.** `LastingGapsTest`, seen failing. The recorded runs were not repeated.
