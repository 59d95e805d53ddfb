# Pekko 2

## The problem

The agent refused Pekko 2. With the check lifted, 345 of 360 scenes held, and no hook reported a missing method. The rest went around a hook, in new code.

| Change in 2.0 | Effect | Cure |
|---|---|---|
| `japi.pf.FI` is gone | The start-up probe failed | The probe uses no interface that differs, so one build serves both |
| An asynchronous boundary passes elements in batches, and a stage's actor queues its messages | Causes were unknown | Hooks on both queues keep a stamp for each element |
| `flatMap` and `concat` inline small sources | The same | Those stages are followed by what they hold |
| `mapAsync` has a new buffer | Two scenes had unknown causes | A hook where a result is placed. The first, on `setElem`, never fired: the compiler has inlined that |
| `ReceiveTimeout` is a case class | Its name no longer fitted | Both names |

## Which modules

We could test only the modules whose jars we had. Sharding's hooks fit its source by name, but every row above also fitted by name. So a JVM that loads a class of an untested module is a gap, as on Scala 3.
Typed sharding's jar could be had, but cannot run without classic sharding's.
`agent/on-jars` runs the tests on any folder of jars, for whoever has the rest.

The scenarios cannot be rewritten from 1.7's class files, as they are for Akka, since Java's API has changed. They are compiled again, with one class, `Dialect`, in two versions.

Some failures were true records. Pekko 2 stops even a local system's actors when the JVM exits, keeps a pool's last routee, and has a `Source.range` whose causes are known.

With those allowed for, 935 tests pass on JDK 17. On JDK 25, 951 do, and one of `HeapIT` fails that failed on Pekko 1.7 at that commit too.

## Wrong guesses

- That a probe which passes shows the hooks to be whole. It passed while 14 stream scenes failed.
- That remoting would start. Pekko 2 needs `--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED` with or without the agent, and each test of a cluster waited three minutes for a JVM that had died.
