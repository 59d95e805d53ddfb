# Packages by process and by job, and finds by subject

**Problem.** `engine.slice` had 67 files and `recorder.shipping` 57. Nobody could see which of the recorder's classes run on the application's threads, or which of the agent's run for every message.
The finds lay in 59 folders that were named for when a bug was found, and four lists described them.

**Decision.** Files only moved, before other work branched off.

| Was | Is |
|---|---|
| `engine.slice` | `slice.link`, `slice.answer` and `slice.stored`, which depend one way, under the `SliceOwner` |
| `recorder.shipping` | `recorder.shipper`, with `link`, `spool`, `clock` and `recovery`. Beside it are `launch`, and `doubles` for tests |
| `agent.trace` and `agent.hooks` | `trace.core` has the frames and the short path. `streams`, `kafka`, `http` and `grpc` each have their hooks |
| `lab/finds/*` | 14 folders by subject, and `finds.tsv` |

A tool on javac's tree API found the 439 members that had to become public. One method moved, `mayFind`, which alone tied the linker to the exchange of witnesses.
For the finds, each script's imports and file names were resolved before and after. About 25 of the 861 were then run, from different old folders.

**What the moves did not do.** They make the circles visible, and remove none. Counting the links in comments too, 22 pairs of the agent's packages import each other, and 16 of the recorder's.

| Circle | What would cut it |
|---|---|
| `Frame` has fields for streams, HTTP and stashes | The new hot path, which replaces `Lane`. An interface now would put an indirection on every message |
| `Ring` and `Hold` take an `ActorState` and a `Reading` | Writers that pass plain words |
| `Sender` opens a `Recorder` in its own JVM, for the simulator | That belongs in `doubles` |
| `Segment` knows `SavedNode`, and `SegmentFile` the spool's folders | The file's layout apart from its recovery |

| Not chosen | Why |
|---|---|
| Maven modules for the ring and the shipper | They need those cuts first |
| `PYTHONPATH` from `run`, in place of each folder's link to `harness` | A script could no longer be run by itself |
| Each script in the folder of its own subject | Most share a set-up and an application with their series. A series went to its main subject whole, but for 26 scripts |

## The other modules

`cli` had 103 files in one package, `wire` 66, `ledger.store` 59 and `api` 49. Ten pairs of the ledger's packages imported each other, and so did one or two in `monitor`, `report` and `rules`.

| Was | Is |
|---|---|
| `cli` | `terminal`, `cluster`, `rules`, `reports`, `operate`, `gate`, `witness` and `lab` |
| `wire` | With `batch` and `gate` |
| `api` | With `server` and `webhook` |
| `ledger` | Nine layers, which its `package-info` lists. The root has only the interface and its values |

We expected the ledger to need interfaces. Moving classes removed all but three links, and those were a constant, a comparator and two flags.
About 440 more members became public. `ArchitectureTest` now refuses a circle in every module but the agent, and a package of over 45 files in any.

**The agent is still in circles, and no move can end that.** 95 classes around `Frame`, `TracedActor` and `Completion` each lead to all the others, so no division into packages of 45 files is free of circles.
It needs interfaces on every message's path, which was not tried. The recorder had such a knot of about 90 classes, and is now in layers.

The simulation is still among `monitor`'s tests. It reaches into package-private parts of `monitor`, `ledger` and `wire`, which a module of its own would have to open.
