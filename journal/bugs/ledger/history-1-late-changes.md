# A failed change came back, and undid later ones

Found as history-1 by the examination that checked a record of clients' requests, and as clients-3 and clients-7 by the examination of the clients.

**How it showed.** A rule file went to a monitor that was cut off or paused, and failed. The operator installed it elsewhere, and then a newer one. When the monitor returned,
the old file was installed again. The command also gave up on a paused monitor, where four others were well (clients-7).

**Cause.** A request carried nothing that tied it to a moment. The outbox sends a batch again for ever, and a paused monitor reads its sockets when it wakes.
The command's time for one write, 10 s, was longer than its patience, 8 s.

**Fix.** The ledger numbers operators' changes, and each request has a `Basis`: the latest change that it knew of. `RecentChanges` refuses it if the same thing has changed
since, or if anything has that may already be acknowledged. So requests for different things that are sent together still all succeed. A request has an id, so a repeat
does nothing, and the command can now try again. A forced recovery skips the numbers, so no request outlives it.

A plain request names no basis, so the monitor must give it one from before its arrival. The first fix guessed: a change counted as known once the process had run for 175 ms since.
A request that waited behind a slow read on its connection still undid a later change (`history-1c`). Now the API's port (`Arrivals`) notes what the monitor knew when each socket, and the queue of new
connections, was last seen empty, and a request gets that. No time is assumed, so a pause needs no special case. Each change is acknowledged only 400 ms after it is stored, so that a client can send its next one to any monitor.

Two more of the kind: a late `nodes gone` could end a node that had returned, and installing rules first wrote the old file back from a view that could be stale. Both are now conditional.

| Not chosen | Why |
|---|---|
| A deadline in the entry | A paused monitor would set it when it wakes |
| Read the state through a barrier, then compare and set | The same: the read comes after the pause |
| Refuse if the client has closed its connection | A client or a proxy may leave it open |
| The kernel's time of the last data on the socket | Java cannot ask for it, and later data on the connection would hide it |

**What remains.** A request that is delayed in the network has not reached a monitor. It is safe only with the header, which the command always sends.

**Tests.** `LateChangeTest` and `LateRequestTest`.

**Cost.** Each change takes 0.4 s longer, and the command makes two more reads. Of two plain changes of one thing that are sent together, one may get 503. The command needs monitors of
this release. Ledger format 3. The API's acceptor wakes ten times a second.
