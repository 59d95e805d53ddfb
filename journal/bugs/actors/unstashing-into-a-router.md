# Messages that were unstashed into a new router were its actor's steps (the rest of guest-2)

**Found by** reading, after the fix of guest-2.

**How it showed.** After `stash.unstashAll(Routers.pool(...))`, each message had two sends.

**Cause.** The router takes over only at the next arrival from the mailbox, and unstashing happens inside the handler.

**Fix.** Once the actor has a router, what it unstashes goes through a frame of that router. The frame ends with the call, also if that throws.

**Cost.** One field is read for each unstashed message.

**Test.** `unstashIntoRouter` in `OrderIT`, seen failing.
