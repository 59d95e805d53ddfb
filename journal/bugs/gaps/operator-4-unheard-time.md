# Time of which the ledger knew nothing read as healthy

Covers operator-4 and operator-7, which the examination of the operator's tools found.

A JVM ran and exited between the backup and the restore (21 of 21 violations had no report and no gap), or within an outage of the monitors (13 of 13).
Every gap was made from the roster, and such a JVM is on none.

## The fix

The ledger states the gap itself (`UnheardTime`), in the very entry that moves its time on: by over 10 s, or by anything after a recovery that lost entries. So no
`checkedThrough` can come first. A leader that looked at the time and then wrote a gap would have raced with other monitors' writes, which move the time too.
Entries of earlier formats are left alone, since a monitor of the last release may have applied them already, and copies must agree.

A shorter outage is the agent's to bridge. Its process used to leave at once if no monitor answered at the exit. If none has yet confirmed a batch of its run, it now
tries for 15 s, joins, declares the run as lost and says goodbye.

## Tests and cost

`UnheardTimeTest`, `ShipperTest.aRunWithinAShortOutageIsToldAfterTheApplicationsExit` and `RestoreTest`. Both scripts pass, and the simulation's `RESTART` has no gap, as before.

Every outage of over 10 s is now a gap, an upgrade and a night with a local cluster down included. A JVM that no monitor has heard of takes up to 450 ms longer to exit.

## What is left

- [Races beside an outage](kept-3-race-beside-an-outage.md), and [a JVM that is killed within a short one](kept-4-killed-within-a-short-outage.md).
- An agent that cannot reach monitors which are up, for all of its run and 15 s more, leaves no trace.
