# ops-1: two releases did different things for one entry of the ledger

**Found by** the examination of the operator's tools, before the release.

**How it showed.** In a rolling upgrade from 0.3.0, a node was silent for 20 s and was checked late. One monitor's feed then ended at 480 and the others' at 425, for good. A webhook never got 55 of 416 acknowledged reports.

**Cause.** [The fix of record-4](../ledger/record-4-report-changes-with-no-match.md) changed what an entry does: a report that gains no match no longer takes a place in the feed. Three other fixes did the like.

**Wrong guess.** Each fixer had checked that old data still reads, and concluded that the format need not rise. But the number also says which monitors may apply one log side by side.

**Fix.** The ledger's format is 4, and so is the monitors' protocol, whose outlines had grown too. Releases of different formats refuse each other. A monitor that is behind at an upgrade copies the ledger, and does not replay it.

**Tests.** `StoredFormatTest` opens a folder that 0.3.0 wrote, and shows the refusal. `lab/finds/run ops-1` builds 0.3.0 and does the upgrade.

**Cost.** The upgrade stops all monitors at once. An outage of over 10 s is a gap.
