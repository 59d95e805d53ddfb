# Archives count their copies until none is lacking

**Problem.** "Has its share" meant "has stopped trying". Five finds lost old slices from a cluster that read as steady: admin-1, admin-2, admin-10, disk-1 and disk-3.

**Choice.** Whoever has a reason counts: a monitor that starts, sees another come or go, finds damage, or loses or regains room, and the leader when one wants to leave.
It asks each archive for its sound copies, and tells each what to fetch (`CopyCount`). It counts again until nothing is left to order.

| Option | Why not |
|---|---|
| Only lift the limit of 90% | Every monitor that lacked a scarce slice fetched it. With eight monitors that is up to seven copies, and in full archives each pushes out an older slice |
| Each monitor works out only its own share | One whose copy is lost may not be the one that ranks first for it, and that one has no reason to count. Orders need no agreement on when to count, or on who leaves |
| Put the leaver into the ledger or the heartbeats | Only the leader and the leaver need to know. A wish that is not repeated simply ends, so an abandoned command leaves nothing behind |
| Let a monitor leave once each slice has one other copy | Quicker, but the operator may stop it then, and two failures would lose slices |

While a member is down and expected back, a monitor fetches only its own share of old time. Otherwise each restart would make all the others push out slices for copies that still exist.

**What failed.** The first version counted the whole stretch again each time, and full archives never settled. Each drops its oldest volume at its own time, so some slice is always newly scarce. A recount now looks only at what the last count found.

**A wrong lead.** This change failed the simulation's `BURST` at seed 1, with a checked share of 0.138 against 0.15, and an earlier attempt had failed there too. We suspected the fetches.
But the code before the change fails the same check on 4 of the seeds 0 to 59, and this change on 8, with only one in common. Any other sequence of messages draws other delays. See [the open gap](../bugs/overload/K19-open-gap-narrowed-too-rarely.md).
