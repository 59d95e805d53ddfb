# The leads of the examination of overload

**Found by** that examination, most of them by reading.

| Lead | Outcome |
|---|---|
| A new leader took the shares of nine healthy monitors at once | Not seen again. A worker that is heard now keeps its share for 5 s under overload. In the runs of K11's script, with five monitors, only the dead one lost its share. Fifteen were not tried |
| Nodes that exit under overload stay `silent` | Not seen in the runs of K4, K11 and stress-1, which ended with no open gap. A node whose last batches were never confirmed is rightly silent |
| A key whose history ends in skipped time keeps its row if late checking is given up | True by the code. Such a row looks like that of a long flow, so dropping it would need a gap. It is the oldest, and so goes first at [any limit](stress-1-room-never-came-back.md) |
| Triggers that are dropped for lack of room are not counted | Real, and [fixed](K3-counts-under-overload.md) |
| One moment's clock error holds `checkedThrough` back for ever | True by the code, and by at most 1 s, which `Timing` allows for. A clause that looks back over the whole run needs that margin. It is left |

Leads 5 and 6 of the ledger's review are in [review-1](../ledger/review-1-rejoin-that-never-ends.md).
