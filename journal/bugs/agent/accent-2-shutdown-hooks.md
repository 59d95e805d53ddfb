# accent-2: a shutdown hook came after nothing

**Found by** the test of the connectors.

**How it showed.** `main` waited for an ack and called `System.exit`. Its own hook then sent a message, or an actor's `postStop` did under the framework's hook.
Both correct flows were reported, and the opposite rule held in silence.

**Cause.** The JDK starts the hooks, and a thread that the JDK starts is taken for a pool's worker, which is a root.

**Fix.** `JvmHooks` puts a hook after whoever added it, and after the caller of `exit`. A JVM that ends with its last thread has waited for all threads that are no daemons, so the hook then comes after their ends.
Only the last 64 are kept, and an unknown past stands for the others. A signal has no past.

| Option | Why not |
|---|---|
| Make the hook a task of the caller of `exit` | If an actor calls it, every `postStop` would be caused by that actor, and the hooks' sends would be its own. Waits change no sender and no cause |
| Note the caller's past only when its handler ends, as `Act` does elsewhere | `exit` never returns, so every hook's past would be unknown. That handler can no longer stash, so its step is recorded at once |

**Tests.** `OrderIT.whatRunsAtAShutdownComesAfterWhoeverAddedItAndEndedTheJvm`, and `lab/finds/run accent-2`.
