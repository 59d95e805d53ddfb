# Given-up settings vanished, and so did reports on a full disk

**Found by** reading the merge of 0.8.0. The first had been recorded as a limit, under upkeep-1.

| What was lost | Cause | Now |
|---|---|---|
| Switches, marks, links, webhooks, retention, deletions, and a set that both sides had edited | Nothing kept them, or only a line of one monitor's log | They [wait for a person](../../decisions/what-a-merge-brings-back.md), and `status` shows them |
| Everything, if the file for merging could not be written | The monitor logged that and dropped its store | The copy is made of hard links. If even that fails, the store stays |
| Reports that came back while the disks were full | They went the way of new ones, and became a gap | They wait on the monitor's disk |
| The first reports after a recovery from a deposed leader's disk | The fork's place in the feed counted that leader's uncommitted tail, in whose places the majority had stored other reports | It counts only what was committed |
| The second of two returning monitors' edits | The first merge counted as a later edit | A merged edit keeps its own history's times |

**Tests.** `RandomRecoveryTest`, `GivenUpTest` and `ForksTest`. **Cost.** Each change stores one more row. That of a deletion has its ids, about 35 bytes a report, for good.
