# Weaving breaks nothing: a library is woven whole or not at all

**The problem.** The agent judged each class as it loaded. So it could not see that a hooked class was gone, and a release that lacked one method got all its other hooks.
Some hooks work in pairs, where one wraps an element and the other unwraps it, so half of them is worse than none.

**The design.** When a loader defines the first class of an `Artifact`, `Release` reads all of that artifact's hooked classes from the loader and weaves them on trial.
If one is gone or cannot be woven, none is changed, and the node is a gap with that reason. `agent-check` prints the same reason.

A class may be absent for three good reasons: its jar is not there, the release lacks the feature, or it has another name there. `Signs` tells these apart by other classes, mostly public ones.

| Option | Why not |
|---|---|
| Ranges of versions | Guava, Play and a shaded jar state none that can be relied on, and a range says nothing of the next release |
| A nested class must exist if its outer one does | It misses `AggregateFutureState`, which began this |
| Notice only in tests | The user's release is the one that matters |
| A gap only for the library's own futures | An unwoven library shows nothing, so nothing says which verdicts it touches |

**Cost.** A JVM with Pekko's actors and streams was up after 2.60 s (2.49 to 2.75) in place of 0.7.0's 2.36 s (2.18 to 2.48): five starts each, by turns, on three cores of a busy machine, with no monitor.
That includes the release's other new hooks. Each class that loads is woven twice, and keeping the trial's result would save one of those. It was not tried.

**A trap.** The JVM shows a transformer no class that is first loaded inside a transformer, and a loader may load classes to find a file. So after each trial the weaver looks through the loaded classes for one that it has not seen.
That check fired at its first run, for an older fault: weaving a test kit loaded `LinkedBlockingDeque` unhooked.

## The test

`agent/releases` takes each line of `agent/src/test/releases.txt`. It asks `agent-check`, links every hooked class with the agent and with none, and plays the library's scenes both ways.
The output must be the same, and on a release that fits, every claim of the scenes must hold in the records. With the agent of 0.7.0, each of the four releases that were tried fails: Guava 14.0.1, 20.0 and 33.8.0, and `kafka-clients` 4.0.1.

| It found | Fix |
|---|---|
| The hooks on `com.typesafe.netty` were never woven: the name was taken for one below the framework's root package. So the chunks of a streamed response of AsyncHttpClient 2, or of Play 3.0.2's client, were no entrances | The list of outside packages |
| 18 serializable classes had another `serialVersionUID` with the agent, Scala's completed futures among them | Each class that gains a method keeps its number |
| A poll's records came in the agent's own iterator and list | See below |
| cats-effect 3.4 keeps a `Deferred`'s value bare, where the new hook expected an `IO`. Every name fitted, and the hook failed when it ran | The hook is on the call that makes the `IO`, so 3.4 does not fit |
| Akka 2.6.0 lacks a hooked class | It is a gap, as it was for two missing methods, and now unwoven |

**Two releases on one class path.** The find `old-guava` puts Guava 20 before 33.6, and the first version of this took a nested class of the second for a sign of the first. A nested class now counts as a sign only beside its outer one.

Pekko 1.0.0's sharding and 1.3.0's remoting could not be fetched. Every hooked class is linked, but the scenes do not use them all: Play's server, Kafka's transactions and connector, remoting and sharding are used only by `mvn verify`, `agent/matrix` and `lab/finds`.

## Hooks that replace an object

Guava's sequencer broke because a hook handed it a stand-in. So every hook that replaces an argument or a result was read, with one question: whose code can get hold of the stand-in?

| Hooks | Who gets the stand-in | Now |
|---|---|---|
| Guava's listeners and executors | Guava | Gone |
| Kafka's iterator | The application | Gone: `next` is hooked |
| Kafka's list for a partition | The application | It lies behind the JDK's unmodifiable view, which shows it to nobody. Hooking that view would cost every list in the JVM |
| The task of a thread-per-task executor | The application's `ThreadFactory` | Gone: the set-up lies with the thread |
| A dispatcher's task | The application's own executor, which can open the framework's `TaskInvocation` | Gone: the set-up lies in that object |
| A persistent actor's signal handler | Private code of the framework | Gone: the call of the handler is hooked |
| Callbacks of `CompletableFuture`, items of a `SubmissionPublisher`, what `remove` and `drainTo` are given, the HTTP client's body handler and inner future, a channel's handler | Private code of the JDK | Kept |
| A timer's task, a shutdown task, a stash's wrapper, the elements in a hub, an HTTP handler and a pool's promise | Private code of the framework | Kept |
| An HTTP request, response or their future, in the framework and in Play | The server or client | Kept. They are of the library's own classes, and adding or removing the stamp's header is the purpose |
| The list of child processes | The application | Kept: hiding the agent's process is the purpose |
| A plain task for the pool of cats-effect or ZIO; the effect that cancels an ended fiber | That pool; the application | Kept. [The first](../bugs/order/plain-task-on-a-fibers-pool.md) is only run, and [the second](../bugs/order/cancel-ordered-too-early.md) is equal and of the same class |
| A task on a library's own pool | Nobody | [It exists only for the call that runs the task](../bugs/order/task-on-a-servers-pool.md), and shows as one line of a stack trace |
| A scheduled lambda, for an executor that is none of the JDK's pools | That executor | Kept. No code can cast a lambda to anything that the wrapper is not, and without it each such timer would be a gap |

So the rule "no hook replaces an object" holds for other libraries, but for those that are kept, and not for the JDK and the framework. There a stand-in is the only place for a set-up or a stamp, since a class of the JDK that is already loaded can gain no field.
`AllHooksTest` keeps it so. And the weaver refuses a hook whose method casts the argument that it would replace, as the sequencer's does. It does not see a cast in another method.

### Why the rest stay

A stand-in can go only if the weaver can reach both the place where the object is stored and the call that uses it. Each that is left was read for that.

| Stand-in | What stands in the way |
|---|---|
| Callbacks of `CompletableFuture` | About thirty methods and nested classes call them, and these differ between JDKs. Another agent may have loaded those classes, which can then gain no field and no method, so no hook can surround the call. A weak table in place of the field would cost each callback of the JVM |
| Items of a `SubmissionPublisher`; elements in a hub or a bounded queue | They lie in an array that threads share with no lock. One object can be in it twice, from two senders, so no table by identity can hold the stamps. A second queue beside it could not be kept in step without a lock |
| What `remove` and `drainTo` are given | Only the argument learns which of several equal tasks has left, inside the queue's lock |
| A timer's task | The scheduler wraps a periodic task in anonymous classes, whose names differ by release and by compiler. For a dispatcher the set-up could go through the scheduler's entry, as it does for the JDK's pools, but each firing would then be shown as a task and not as a timer |
| A shutdown task, a stash's wrapper | They are called from anonymous classes too. A hook there would make the node a gap whenever a compiler numbers them anew, which is worse than a function that nobody else holds |
| A task of a thread-per-task executor's `execute`, and of an old `invokeAny` | The JDK puts it inside a private task of its own at once |
| HTTP's requests and responses, and the list of child processes | Replacing them is the purpose |
