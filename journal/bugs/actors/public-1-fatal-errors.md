# public-1: a fatal error was no `fails`

**Found by** a program in the situation of a public bug report: a handler throws `NoClassDefFoundError`, and Pekko ends the JVM.
`never Runner(k) fails` gave no report and no gap.

**Cause.** Failures were recorded where the framework catches them. It catches only what Scala calls non-fatal.

| Option | Result |
|---|---|
| Hook the thread's handler of uncaught errors | The actor's frame has gone by then, and an application can set another handler |
| Hook each call of the application's code | There are a dozen, and an actor's own override may still catch the throw (seen-2) |
| **Whatever is thrown out of the hook that entered the actor is its failure** | Chosen. Three hooks enter an actor, and all three already ran on a throw |

**More of the kind.** `FailuresIT` throws from 19 places, and 17 of them lost a failure before the fix. Two of those need no fatal error:

- `TestActorRef.receive` throws straight to the test, past every supervisor.
- If a classic actor's `preRestart` threw, a throw of its new instance was taken for the same failure, since one signal runs both.

**Tests.** `FailuresIT`, the move `crash` of the random programs, the twist `FATAL_ERRORS`, and `lab/finds/run public-1`, in which the JVM really exits.
