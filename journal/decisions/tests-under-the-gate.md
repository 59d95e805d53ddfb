# Which test broke a rule

## The problem

`gate` printed a chain, and left the reader to find the test. A passing test that ended before a `must cause` was due failed the gate.

## Naming the test

| Option | Outcome |
|---|---|
| The test that ran at the trigger's time | A guess. It is wrong for parallel tests, and for a timer that an earlier test started |
| A listener that users register with their framework | The application is to be unmodified |
| A field on each root, as for trace ids | A future that a thread with no past sets up has its root recorded later, on another thread, from the thread's name alone |
| **Record the test's thread under the test's name** | Chosen. That name already travels everywhere, and the chain shows it |

The gate walks back from the trigger, and stops at the first thread on each way. A thread's waits cause all that it sends later, so going on would reach every earlier test.

Three things had to follow the name. A thread's built-in sends share a record for a millisecond, so a test's first spawn bore the last test's name. In parallel, JUnit runs a test as a pool's task,
whose sends bear the name of the record before them, so a new name writes an aside. And a test with a time limit runs on a new thread: the first run under JUnit 4 said `no known test`.
An inheritable thread-local would give every pool's thread to the test that happened to make it, so only JUnit's own methods for such threads read it.

The frameworks' methods are rewritten apart from the hooks. A hook that does not fit makes the node a gap, and a test's name is not worth that.

## A window that is cut short

| Option | Outcome |
|---|---|
| Any window that outlasts its JVM | It would pass a server that a script stops, which the gate fails today |
| Any window that outlasts its test | Tests take milliseconds, so no missing reply would ever fail, though the actors live on through the window |
| **The test has ended, and so has an actor system, the JVM, or an actor of the chain** | Chosen |

Only the test's real end counts, and not its ending a system, since a test of a failover goes on after that.
Such a window is printed as `NOT JUDGED`, and fails the gate unless `--allow-not-judged` is given: passing it by default let a rule through that nobody had checked. It is the gate that sets it aside: the monitor's verdict is unchanged, and an event that came late is still a violation.
