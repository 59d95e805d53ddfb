# A majority that was given up went on as a second cluster

Found as upkeep-1 by a second examination of the operator's tools.

**How it showed.** Three monitors were cut off, and the operator recovered without them. When the network was mended, the three still had a leader of their own, and went on acknowledging.

**Cause.** A monitor asked how the others stood only while it had no leader.

**Fix.** A leader asks each voter that does not answer its entries. If one is in a later generation of the same cluster, the leader ends its life, and its followers then find the new
group as they would after any outage. What they acknowledged meanwhile is [kept aside](operator-3-old-consent.md). A restore at wholly new addresses is not noticed, on purpose: it may be a drill.

**Test.** `MajorityTest.aMajorityThatARecoveryGaveUpDoesNotGoOnAsASecondCluster`. **Cost.** One call every 0.4 s to each voter that is down.

## Found on the way

A test that wiped three disks did not always make the cluster wait. A surviving leader had not yet noticed its loss, so the empty monitors copied its database, and then passed for sound. That is
harmless unless the leader had been deposed while it was paused. It now gives out a seat only while a majority has answered something that it sent within 1.4 s. This was read from the code, and has no test.

## What they had confirmed meanwhile (upkeep-1-cut-off)

The three cannot know that they were given up, so they must go on confirming. But nothing forces the cluster to forget that afterwards.
Before a monitor takes the cluster's copy, it writes its sets of rules and its findings since the two parted to `unmerged-N`. `Merger` hands those in once it is ready.

| What | Then | Why |
|---|---|---|
| Reports | Are merged by id | Only those since the parting: older ones may have been deleted on purpose |
| A set of rules | Is installed if the cluster's latest version is in the given-up history | Otherwise both sides have edited it, and only a person can choose. The log has the text |
| Gaps | Come under new ids, closed, and without suspects | The first guess was that the recovery's own gap covers them. It does not cover a JVM that came and went later, beside the three |
| Switches, mutes, webhooks, deletions | Are left out | They have no history that shows which side is later. Not built |

A command to import `replaced-N/` was the first plan. It needs an operator who has read one line of one monitor's log. The file also works on a disk that has no room for that folder.

**Tests.** `RestoreTest.aMonitorThatARecoveryWentWithoutBringsBackItsReportsAndRules`, and `lab/finds/run upkeep-1-cut-off`, unchanged.

That merge had bugs of its own, and [was replaced](../../decisions/what-a-merge-brings-back.md).
