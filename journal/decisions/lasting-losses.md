# A loss that lasts, and a clock that is far out

## Open gaps

A node declares a loss in every batch while it lasts. The engine stated that as a closed gap that grew each second. So `off fleet` showed no open
gap and fired no alert, and a webhook was called every second.

Opening the gap is easy; someone has to close it. An engine that starts in the middle of a loss does not know when it began, so it would choose
another id, and after a rolling restart no engine would know the first. A gap that stays open leaves every later trigger unchecked.

| Option | Why not |
|---|---|
| The agent sends the time at which the loss began | The ids would agree, but a loss that ends while no engine reads stays open. Many nodes declare the same peer, each from its own time |
| An id with no time in it | A gap that has closed cannot open again |
| Closed for its first second, then a second, open gap | One incident becomes two gaps, and the second still needs closing |

The ledger now lists these open gaps, and an id holds its reason's hash and its first second. Any engine goes on with one, or closes one that no
node declares. If it finds its own gap closed while the loss goes on, it falls back to the growing gap, so a wrong close is never a silent miss.

## Clock errors

Every margin was twice the worst error of any node. One batch with an error of 60 s, as after a suspend, stopped all verdicts for 120 s, and some
margins kept that error for the engine's life.

Keeping errors by node would help only verdicts that involve no other node's absence, which are few. Declaring a loss of 60 s on both sides of the batch
would leave as much unchecked as the stall did. But a node's records are in order, so misdated ones truly lie between its last good batch and its next.
The engine drops a batch whose error is over 500 ms, and that span is the loss. The limit keeps the lag that errors can add, four times the limit, within 2 s.
