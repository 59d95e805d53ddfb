# One harness for the finds

**The problem.** Seven folders of `lab/finds` each had a harness, 2,197 lines in all, with next to no types. Four started monitors one by one, and three through `up`.
There were five loops that wait, five readers of a time, six HTTP clients and six calls of `javac`. Three files were named `rig.py` and two `harness.py`,
so the order of `sys.path` chose between them.

## Options

| Option | Outcome |
|---|---|
| One class with one heap, one pause and one test for a gap | Not tried. Heaps run from 256 to 512 MB, and several finds need theirs to fill. The scripts would check something else |
| Shared parts, and a small set-up for each pair of cluster and application | Chosen. The set-ups keep the numbers |
| Finding the package through `PYTHONPATH` | A script could no longer be run by itself |
| A line that changes `sys.path` in each script | 200 copies of it |
| A link `harness` in each folder | Chosen |

## What had to stay different

- The loops paused for 0.1, 0.2, 0.3 and 0.5 s. Some finds strike as soon as a condition holds, so each call kept its pause.
- Two harnesses kept a connection for each thread and repeated a request once if it had broken. The others connected anew. A repeated change would hide `history-1`, so `Cluster` has both `http` and `call`.
- The three tests of whether a gap covers a trigger differ in slack (0.02, 0.05 and 0.5 s), nodes and keys. They share their parts, and each demands what it did.
- `start()` with no monitor meant all in two harnesses and none in a third. It now takes a list, and an empty one starts none.

## What changed

A run stops its processes at SIGTERM, though one signal, which probably came during the clean-up, left three monitors running. `KEEP=1` keeps its folder. `PORT` defaults to 14000. `OLD` became `OLD_010` and `OLD_020`.
A failed `javac` or `ip` exits 2 with its output, where it raised an exception. The monitors of `history` get their cluster from `--cluster`, as the others do.

## How it was checked

A program rewrote the scripts' imports and calls. `mypy --check-untyped-defs` on each folder then looked for names, attributes and arguments that no longer fit.
It found one: the program had dropped the `as` of an import. The package has about 1,760 lines. Of some 200 scripts, only these were run:

| Folder | Passed | Failed, as it should |
|---|---|---|
| `leads` | leads-1a, order-1 | K6b and K5e, which are open |
| `verdicts` | verdicts-8 | verdicts-2 on one monitor, with a rule that cannot break and gaps sought at the wrong time |
| `clients` | clients-4a, clients-6b, clients-11 | clients-11 without its filter |
| `review` | review-5 | K16d, which is open |
| `operator` | operator-4, upkeep-5, upkeep-12, kept-4, container-3, tools-1a, tools-4 | A short script whose rule matches nothing: 12 silent misses |
| `history`, `load` | history-1a, load-4 | A short script that expects no violation from the simulator |
| `stress` | None at its own load | K11 at 300 messages a second, changed to expect no violation |

Running five scripts at once on four busy cores was a mistake. In clients-2, K16d and load-4 the monitors did not become ready, and the last two were run again. K16d's ports were also held by those three monitors.
K11's simulator did not hold its rate. K5e, which is open, passed with every trigger unchecked. On quiet cores it failed. `mill-faults.py` with seed 1 exited 1 on overloaded cores: it had late answers, and two gaps of a removed rule lay 8.6 and 16.5 s behind `checkedThrough` (P35). That was seen on 0.5.0 too, and is not traced.

## What remains

- The folders are still named for the search that found a bug, not for its subject. The applications' sources would move beside their set-ups.
- `agent/run.py` and `rules/lib.sh` start their own clusters, and so do `lab/audit`, `lab/services` and `lab/calls`.
- The short scripts of `agent` could be rows of `scripts.tsv`.
- The scripts have no types, nor have `history/record.py`, `load/oracle.py`, `leads/stores.py` and the four shared modules in `operator`. So the lint does not notice a script that a change of the harness breaks.
- Some scripts have their own copy of libfaketime's settings, `unshare` or a webhook's receiver. Three raise the heap by replacing the word `384m`.
- `FileJournal.java` is there twice.

## Folders by subject

Later the scripts moved to folders by subject, and the applications to `harness/apps/`. The ids did not change, and `scripts.tsv` leads from each to its script.
The scripts of `agent` that only called `run.py` became rows of that table. `stores.py`, `later.py`, `pair.py` and `releases.py` (now `feeds.py`) joined the harness, with types.
Only imports and paths changed in the other scripts. That settles the first and third points above, and part of the fourth.

## The last two

`agent/run.py` now takes its cluster from `up.py`. The 18 shell scripts of `rules/` became Python on `setups/freight.py`, with the same rules, programs, waits and conditions.
`run.py` keeps its own wait for `checkedThrough` and its own test of a gap, since those of the harness have other limits.

A script that passes may have stopped checking anything. So all 19 ids of those scripts, and 6 of the agent's, were also run on release 0.2.0, which has their bugs.

| Scripts | On 0.6.0 | On 0.2.0 |
|---|---|---|
| Before | Not run | All 25 fail |
| After | All 25 pass | All 25 fail, with the same last line. Only rules-7, which overloads the monitors, has another count: 6,596 triggers with no verdict, against 6,331 |

A program, a build or an `up` that fails now exits 2, where the shell passed on its code. `CONTROL=1` and the agent's other cases were not run.
