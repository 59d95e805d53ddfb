# Pekko's builds for Scala 3

**Problem.** A JVM with Pekko 1.1.5 for Scala 3 said that `ActorCell` has no method `sendMessage`, and was a gap, in every release up to 0.5.0. Scala 3 marks the methods
that a class takes from a trait as bridges, and the weaver passed over all bridges, so that no call is hooked twice.

It was left so at first. To hook those methods would let the whole build through the start-up probe, and the optional hooks could then differ unnoticed.

## What differs

A trial that hooked bridges left one hook failing the probe, which suggested two small changes. That guess was wrong. We listed, for both builds of 1.1.5, every method that each hook matches and
every class that the agent names. Of about 500 lines, these differed:

| Hook | In Scala 3 | Would the probe tell? | Change |
|---|---|---|---|
| `Send`, `Publish`, one of `Tell` | The method is a bridge to a trait | Yes | Hook a bridge that calls a trait's static method |
| `Overflow` | The dead letters' queue is `Mailboxes$$anon$2`, not `$$anon$1$$anon$2` | Yes | Name both |
| `Drain`, `LeaveSubstream` | The lambda has another name, and is not static | **No.** They are optional | A second hook for each |
| `ReadNote` | A substream's `status` is a public field with no getter | **No.** The node would turn into a gap at its first substream | `StatusGetter` adds the getter, and routes the reads through it |
| `WriteBody` | As `LeaveSubstream` | No. It would warn of HTTP in a JVM with none | It matches, and does nothing |

For `status` we could have hooked the methods that read it. Two of them read it again after a failed compare-and-set, and a hook at their start would miss what the other end did in between.

Then the scenarios of order, streams, sources and kinds were compiled with Scala 3.3.6 and run on those jars: 264 checks pass (`agent/scala-3`). Without the three changes for streams, the
runs of order and of sources fail. The scenarios that are written in Java, with Artery's, run in `mvn verify`.

We expected kinds to differ, since Scala 3 moves a lambda that captures nothing out of its class. But the JVM names a lambda's class after the place that makes it, so they do not.
A behavior at the top of `Dock.scala` lies in `Dock$package`, and would have had the kind `package`. It has `Dock`.

## What stays a gap

- Every other module. We could not get the builds of sharding, persistence and Jackson. The weaver notices the first class of such a module as it loads, which also works in a private class loader.
- Every other release. Five of the names above are numbers that the compiler counts up, and nothing tells if they move.

## `agent-check`

| Option | Verdict |
|---|---|
| Read versions from the jars' names | No. It is a second copy of the agent's tests, and blind to a fat jar |
| Weave the classes in the command's own JVM | It misses the probe, which alone judges Pekko 1.2 to 1.6, and the application's JDK |
| Start the given `java` with the real agent and a recorder in memory, load each hooked class, and run the probe | Chosen |

Its message for Scala 2.12 is tested only with a changed `library.properties`, since we could not get Pekko's build for 2.12.
