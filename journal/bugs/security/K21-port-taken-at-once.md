# Another user could take a dead monitor's port and be sent entries

Known as K21 from [local-users.md](../../decisions/local-users.md), where it was left open.

**Cause.** Without TLS the ledger looked up who listens only once a peer had been silent for half a second, since Ratis hides its sockets and a look-up for each call costs 3 ms.

**Fix.** gRPC asks a call's credentials just before the call goes out, and tells them the connection. `ServerOwnerCheck` is such a credential: it looks up who holds the other end of that very
connection, once. It reaches Ratis's channels through gRPC's registry of configurators, which is marked internal, so an update of Ratis could need a change here. Both timed checks are gone.

**Not chosen.** Looking at the listener after each failure leaves a race between the look and the connection. Ratis builds its channels and their event loops itself, so no Netty handler can be added.

**Test.** It takes a second user, and so root: `lab/finds/operations/port-taken-at-once.py`.

**Cost.** One look-up, of about 5 ms, for each new connection without TLS.

**Why the script can show nothing.** It waits 90 s for five cold monitors. With two such clusters on two crowded cores, their logs showed them still starting at that time, and moving on.
It has given no result only where other work shared its cores.
