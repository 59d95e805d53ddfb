# A webhook that neither wedges nor loses

## The problem

A refused call was sent again each second, unchanged. A receiver with a 100 kB limit refused the same 284 kB for ever, and no later
report reached it. One node that could not be recorded made 316 calls in six minutes. And the body that was called safe for a chat
tool held the first report's keys.

## Refusals

A status does not say whether the receiver dislikes this body or every body: 400 and 500 are used for both.

| Option | Why not |
|---|---|
| Skip after N tries | A receiver that is broken for an hour loses an hour of reports |
| Never skip | One bad item blocks all later ones |
| Set refused items aside and retry them for ever | With a broken receiver, the set is everything, and must be stored |
| **Halve to one item, post a notice, and try the item once more** | Chosen |

The notice is both the test and the telling. If it is refused too, the receiver is at fault and nothing is dropped. The last try is for a receiver that came
back just as the notice arrived. One that fails at random can still lose an item, after at least three refusals in a row; it is
then told, logged and counted.

## Lasting gaps

The ledger may state one loss as an open gap, a closed gap that grows, or a run of short gaps. Remembering ids covers only the
first two, so restatements are matched by reason, rules and nodes. They are held back and posted when they stop, since dropping them
would understate what was unchecked. Holding the one cursor behind them would make a new leader repeat an hour of reports, so gaps
have a second cursor.

## Values

A `text`-only body would break receivers that read `ids`. The shape stays, and `summary` loses its values. The way back is a URL
fragment, `#values`: it belongs to one receiver, is never sent, and fits wherever a URL is already kept.
