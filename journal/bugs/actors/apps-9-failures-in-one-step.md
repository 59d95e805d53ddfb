# apps-9 and apps-10: throws that were no `fails`

**Found by** the examination of the clients and connectors. The two finds are of one kind.

| Id | How it showed |
|---|---|
| apps-9 | Under a typed `restart` supervisor, a set-up that threw three times failed once, and a throw in `PreRestart` never: 20 misses and 20 false reports in 40 verdicts |
| apps-10a | A classic persistent actor that threw in `receiveRecover` was stopped with no `fails`: 10 misses of 10 |
| apps-10b | The same for a typed persistent actor's `PostStop` |

**Cause.** A failure was seen where a supervisor gets it, and once for each step, so that nested supervisors give one. But an immediate restart runs more of the application's code in that step,
and in three places the framework catches a throw and only logs it.

**Fix.** A throw is seen where it leaves the application's code: in `aroundReceive`, in `interpretSignal`, and in a stand-in for a persistent behavior's signal handler. The mark that a failure is recorded
is cleared when a set-up or a signal's handler begins. Telling throws apart by their object would have been shorter, but an application may throw one object twice.

**A fix that blinded every node.** The new hook was first marked as one that the start-up probe must see fire, and the probe sends no signal. Every node then declared itself unchecked.
All five scripts passed, since they take a gap in place of any verdict. The agent's own tests found it within minutes. With the mark gone, every verdict of these scripts is decided.

**Tests.** `lab/finds/run apps-9 apps-10`, which CI repeats. Each exits 1 without the fix.

**Cost.** A proxy for each signal of a typed persistent actor, and an exception handler around each receive. Neither was timed by itself.
