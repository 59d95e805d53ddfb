# `unmonitored calls` doubts calls that are direct (open)

**Found by** a tester of 0.8.0.

**How it showed.** Both JVMs had the agent, and the only call was stamped both ways. Ten violations were suspects, and reports without the declaration.

**Cause.** At first, the further entrances of a linked response were taken for calls with no stamp. Since unmonitored-gateway-gives-false-reports, every call is doubted, because a stamp may have been passed on.

**Fix.** None yet. It needs proof that the call was direct. The `Host` header is none, since a gateway may keep it. The address that was called equals the receiver's own only if the caller wrote an address, and not behind a service's address. The caller's own socket would do, but the clients' hooks run before there is one.

**Test.** The find of this name, which is marked open.
