# loft-3: deferred event is an open write

**Found by** the test of tide-4's fix.

**How it showed.** A clean exit has a gap if a classic actor has just stopped with a pending `deferAsync` of an event whose `persists` a rule names.

**Cause, from the code.** `LateWrites.leave` takes a deferred handler for a write. The fix that brought this stays, since it removed false reports.

**Fix.** A deferred handler is queued as any callback is, and nothing in it tells the two apart. Directly afterwards the actor makes a `NonPersistentRepr`, so a hook there marks the newest callback.
A hook on `defer` itself would not do: with no write under way it runs the handler at once, and the newest callback may then be that handler's own write.

**Tests.** `lab/finds/run loft-3`, and `WritesIT.aDeferredHandlerIsNoOpenWriteAtExit`.
