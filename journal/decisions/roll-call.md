# The roll call: nothing goes unrecorded in silence

**The problem.** Some 700 scripts missed that [an entity of Java's builder had no steps](../bugs/actors/builder-actor-misnamed.md), since each tests a case that someone thought of, and compares the agent with that case's own log.

**The design.** A second recorder, `rollcall.RollCall`, shares no code with the agent and knows nothing of behaviors. It wraps the one call by which a cell hands its actor a message, and notes the entry of each of the application's methods.
So it knows which actors run the application's code, and which classes that is, by what runs. The agent tells both from objects and class files before anything runs.
`Roll` then demands a step for each of the application's messages that such an actor took, under its entity type or one of those classes.

| Other option, not built | Why not |
|---|---|
| A mailbox or dispatcher that logs | It needs no bytecode, but an actor with a stash or a dispatcher of its own goes around it |
| The actor's class alone | Every typed actor has the same one |

**The programs** are a product. `JavaWays` and `ScalaWays` have 28 ways to write a typed actor and 13 to write a classic one.
A typed one is put in each of 8 wrappers and 10 hosts, and is also a guardian. A classic one is bare or under either backoff supervisor, in 5 hosts. Each note names the kind that it must be received under, which is a second and stricter check.
`mvn verify` gives each way only two wrappers. `agent/matrix` plays them all, and `agent/roll-call` takes any other application.

**Results.**

| Run | Messages | Lacking |
|---|---|---|
| 0.7.0 on Pekko 1.7.0, with two wrappers for each way | Not counted | Over 100 actors or groups of namesakes had no step under their kind. All three checks that can fail there did |
| All ways, on Pekko 1.0.3, 1.1.5 and 1.7.0 and Akka 2.6.21 | About 2,400 each | None |
| Ditto 3.9.12's three services, for 150 requests | 3,428, in 32 classes of actor | None |

Beside the builder, the programs showed that an unknown kind gave no gap. Ditto showed nothing: its actors are all classic.

**What failed.** On two releases the second recorder at first logged nothing, since their class path has ASM 5. The test noticed, because it demands at least as many messages as the program sent. The recorder now brings its own copy.

**What it does not see.** A message that a typed actor adapts, since the mailbox has only the adapter. A turn that throws. And a count proves no link: the other tests do that.
