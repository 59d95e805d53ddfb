# K9: a webhook gave up items that its receiver would have taken

**Found in** the project's [own journal](../../decisions/webhook-refusals.md). The examination of the clients saw by the code that it has a steady form.

**How it showed.** A receiver with a broken database answers 500 whenever it has something to store, and takes the notice of a refusal, which is empty.
The webhook took that for proof that the item was at fault, and gave up item after item.

**Cause.** A 500 was treated like a 400. But it says that the fault is the receiver's own, and so that it may pass.

**Fix.** Only a 4xx gives an item up. After a 5xx the item is set aside, the others go on, and one item that was set aside is offered again every 30 s, or at
once after another was taken. The cursors stay behind it, so the next leader has it too. The earlier design turned this down because a broken receiver
would have everything set aside. A limit answers that: at 100 items the rest wait in the ledger, as they do for a receiver that is down.

**What was considered.** Simply waiting on a 500 is one line. But one item that crashes the receiver would then block all later ones for ever, which the
replaced test rightly forbade.

**Cost.** While an item is set aside, a new leader repeats everything since that item, and `WebhookStuck` fires. Over 100 such items block the later ones. That was K9-hundred. The ledger lists each item that is set aside, so that its deletion is counted, and that list needs a limit.

Three ways to lift the limit were worked out on paper, and none was built.

| Option | Why not |
|---|---|
| No limit | The list is in the ledger's head, which every entry writes, and the items are in the leader's heap |
| Post on beyond the limit, with the cursors left behind | A later deletion of what was delivered would count as missed, and all of it would be posted again |
| A row of the database for each item | This would work. It needs a new command and a new query, and changes how all that is set aside is counted |

**Tests.** In `WebhookTest`, `aReportThatTheReceiverFailsOnBlocksNoOtherAndIsKept` and `aReceiverThatFailsWheneverItHasSomethingToStoreLosesNothing`, both
seen failing. The first replaces the case that required giving up on a 500.

## K9-hundred

The rows of the third option came with the items that a receiver blames, so the limit could go by deleting code. An item that fails now joins a second list of the same kind, and the cursors pass it.
The list in the head, its writer and the queue in the leader's heap are gone, and a new leader repeats nothing.

- A row holds the item's id. If the item has left the feed when its turn comes, that tells a deletion, which is counted, from a later version, which is not.
- Spilling only the 101st item into the list of blamed ones was the smaller change. But a receiver that is simply broken would have had everything counted as given up, and then got it back at one item a second.
- For the same receiver, an offer doubles each time that it is taken.
- Each failure used to start again with a whole body, and halve it some ten times. A run of them now costs one call each. So a rule that crashes the receiver more than once a second still delays the others.

The two cursors that stayed behind such items are read from an older ledger, which posts those items again. **Tests.** `overAHundredReportsThatTheReceiverFailsOnBlockNoOther`, unchanged, and two more beside it.
