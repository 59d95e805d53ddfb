# mix-1 and mix-2: finding an actor gone was not after its end

**Found by** the examination of the core. This is the fix of 0.5.0. [Finding an actor gone](../../decisions/finding-an-actor-gone.md) and [free names](../../decisions/free-names.md) have what replaced it.

**How it showed.** A parent with `child(name).getOrElse(spawn)` and no watch made a second child once the first had ended. The two were reported as concurrent, 20 of 20.
So was, 60 of 60, what followed a failed `resolveOne`, an `ActorIdentity(None)`, an ask to a stopped actor, a dead letter, or the reuse of a top-level name.

**Cause.** Only a death notice carried the order. Each of these reads the framework's own state, and no message passes.

**Fix.** `Absences` puts what follows after the end. A reference has its actor's last stamp. A path has none, so `Graves` keeps the latest ends by path. A list of children comes
after all that have ended, and so do a backoff supervisor's answers. A handler's looks are recorded with its step, so one that looks and then stashes is still received once.

**A wrong guess.** The hook on `children` first put every parent after every child, because the framework lists them itself at each death notice. That would have hidden
true races. The finder's scripts passed; a claim that looking for another name orders nothing caught it.

**A regression** (gone-1 and gone-2, from the examination of this fix). The first version also took the framework's own looks for the application's: an ask whose future nobody reads, a typed
`stop` of a child that has ended, and a restart. Each hid 20 true races of 20. The ask's order now lies on its failed future, and a look counts only if the stack shows that the application made it. A list of the framework's own looks was begun, and had missed the restart.

That examination also found answers with no order, to `GetRoutees` and `GetShardRegionState` and for an entity's path (gone-5). They have it now. Entities' paths have a table of their own, or passivation
would push all others out.

**The fix for dead letters was undone** (mix-2b, gone-3a). It passed the letter through a strand that waited for the end, which gave the right verdicts, also for pools, message adapters and backoff supervisors.
But `lab/check pekko-reference` then had 16 false links (audit-2, from the examination that checks records against the promises). A send is named after its receiver, so the chain showed a thread, and not the actor,
as the letter's sender. That touched every report on a dead letter to a stopped actor, which is worse than the bug. A sound fix needs a dead letter with two predecessors, in the records, the engine and the
verifier, where it has only its send.

**What is left** (gone-3b, mix-1b). A wildcard that matches nobody is not ordered, since ends are kept by a hash of the path. Putting it after all ended children of that parent would hide races,
and keeping the names would make each such question search up to 16,000 of them on the application's thread. Neither was built. A path is forgotten after 8,000 to 16,000 more ends in its JVM, and an entity's after a quarter of that. To keep all would leak in any application with an actor for each request.
To give an unknown past once one is forgotten would put every later spawn of such an application under a gap, since a new name cannot be told from a forgotten one.
To put a parent after all its ended children at each spawn needs no memory, but hides races between its children.

**Cost.** Up to about 1.4 MB of heap. With room for 16,000 in each table, `FootprintIT` failed its limit of 2 MB. Each end, each spawn with a name and each missing child hashes a path. An `Identify` of a stopped actor has three more records. None was timed.

**Tests.** `OrderIT`'s `AbsenceScenes`, seen failing, and `lab/finds/run mix-1 mix-2a gone-1 gone-2 gone-5`, which failed before. Those that are left are expected to fail.
