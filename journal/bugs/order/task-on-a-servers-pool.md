# A task that an actor gave to a server's own pool was a root (task-on-a-servers-pool)

**Found by** a tester, as a lead.

**How it showed.** An actor sends `Ack`, and gives a task that sends `Release` to the pool of Tomcat, Jetty, Undertow or Netty. 79 of 80 such flows were reported. Futures on those pools were right, since they carry their own set-up.

**Cause.** Only the JDK's pools noted who gave a task. [The loops of other pools](servlet-thread-orders-its-requests.md) began each task as a root.

**Fix.** In unlisted code, and in Jetty's and Netty's pools, the methods by which the JDK's executor interfaces take a task are woven. For a task of the application's they note its giver (`GivenTask`).
The woven call of `run` or `call` then runs it as that giver's continuation. The pool keeps the task itself, and a wrapper exists only for that one call, so an exception cannot leave a frame behind.

| Option | Why not |
|---|---|
| An unknown past for each of the application's tasks on such a pool | The plain case above would be a gap in a healthy run |
| Queue the givers of each run, as for the JDK's pools | An executor passes a task on to another, and a subclass to its parent, so one giving is seen several times. A task that two have given at once has an unknown past instead |
| On a pool's only thread, keep all tasks in order, as before | They now bring their givers' pasts, so strangers would be ordered, and races that were reported would be missed in silence |

On the only thread that a pool has used, one giver's tasks follow each other, by way of `LoneThread`. All follow each other on one of Netty's ordered executors, which promise it, unless a group shares that out.

**What was given up.** The order between two actors' tasks on any other such thread, and between a task and what that loop sends by itself, was taken as known. It is unknown now, as [the contract](../../../docs/semantics.md#1-the-run) says. The scene `unlisted-eventLoop` claimed the former, and four scenes took its place. A reviewer pointed out that none of them asks for that order, so the find lone-loop-doubts-two-givers does, and is open.

**Tests.** The hops `unlisted-own*` and `netty-*`, and the scenes of `followsGivers`, in `LibrariesIT.strangersStayStrangers`. Those on the giver failed without the fix. And the find.

**Cost.** One look at a class for each task of such a pool, and an entry in a weak table for each of the application's. The methods of each unlisted class are listed as it loads. Neither was timed.
