# Checking the monitors from outside

## The problem

The promises are about what really happened, and the engine sees only what its agents record. A check that reads the
agents' records, or reuses the engine's search, would repeat their mistakes. So the application logs its own sends and
receives, and a second implementation of the rule language judges that log. It was written without reading the engine,
from the written semantics and the wire format. The two share the parsed rules, the evaluator of `where`, and the hash
that gaps use to name key ranges.

It also had to judge 450 million messages in 10 minutes on 8 cores and 32 GiB.

## The log

One file for each node, under one lock, rather than one for each thread. An actor moves between threads, so files by
thread would need a merge to recover its order, and that merge would be ordering code that could be wrong. With one
file, the actor's order is the file's order and a send's id is its position. A receive names only its send. The budget
was 24 bytes a message; the reference workload takes 16.5. The lock's cost on a busy real JVM was not measured.

## The layout

These were weighed on paper, for about a billion events. Only the last was built.

| Option | Why not |
|---|---|
| Vector clocks or a closure | Millions of actors. The closure survives as the verifier's own test, on runs of 300 events |
| Events in file order, with lane, previous and next columns | 18.5 bytes an event, which with the indexes leaves too little memory for the mapped files |
| Events renumbered so that each actor's are consecutive | Chosen: 14 bytes an event. An actor's order is a comparison of two ints, and an event's actor and step are each a rank in a bit set |

Renumbering needs a temporary column of 4 GB. Reading the files once more was cheaper than holding it, so the column of
file positions serves as that map until the last pass. The first measurement met the target (see docs/performance.md),
so nothing was tuned until [the burst](#the-burst), which also replaced that column.

Searches stop at the two events' times, which is sound only if time never falls along an edge. Across machines it can.
Widening each search by the clocks' stated error would trust that statement; instead the loader moves such receives,
and what follows them, up to the send's time.

## Three answers

The application and the agent time one event at different moments, so a verdict that hangs on a few milliseconds cannot
be called. Each question about a window has the answers yes, no and maybe, and a report of a maybe is neither required
nor false. Order and step counts get no such slack, and the property test runs with none unless it skews the clocks.

Event ids in reports are opaque, on purpose: decoding them would tie the verifier to the recorder. A chain is laid over
the log by description instead, and its links narrow the candidates.

## What the property test found

The engine's first version failed 178 of 3,000 cases, with no false link and no crash. The faults were:

- an ask's reply counted as caused by the step that set up its continuation, which gave wrong verdicts for `cause`;
- chains built before the batch with a cause had arrived;
- reports that did not grow once they listed any match, and growth that left `complete` true;
- needless gaps around an entity's hand-over, and in sequences.

After those were fixed, 20 of 8,000 cases failed, and 18 of them were the verifier's own mistakes. The first guess for
the largest group was that a node had been declared silent during a long pause. In fact the run paused for 70 s inside
one step. A send that no rule names has no record of its own, so it expires with its step, and the verifier had aged it
by its own time. It also asked for steps that had been lost, and for a path to "the actor" of a pattern that named two.
One needless gap was the generator's fault: a declared kind fitted two actors with one id.

The verifier cannot see `checkedThrough`, so the harness later gained a check of its own for it. That failed 1% of all
cases at once, faultless ones included, which tens of thousands of cases had not shown.

Later rounds found two false reports, silent misses where the event that closes a window was itself lost, and a search
that never ended. That last one was first blamed on sequences trying too many combinations, and a budget for them did
not cure it. Stack samples showed one loop in a single search, in cases with a short step log.

The test missed one fault that a run on separate machines found: false reports after half the nodes were paused for 6 s.
A twist that freezes several nodes was added. With that fix taken out again, 30,000 cases gave one false report, and not
in a case with the new twist, so the test is still weak there.

## The million

`lab/conformance/run 1000000` at commit 4e16ec1 took 6.5 minutes on 16 threads, and judged 16.8 million triggers. It
did not pass: 95 cases failed, where the first 30,000 had shown one.

| Fault | Cases | What the shrunk cases have in common |
|---|---|---|
| False report | 1 | Skewed clocks, and a pair that only an entity's hand-over seems to order |
| False link | 1 | A step window over two actors with one name |
| Silent miss | 4 | Three: a window of steps alone that outlives a shortened step log. One: rules installed in mid-run, with an untrue history |
| Late | 5 | One as the three misses. In the three others examined, a node froze and then fell silent again, which may be the harness's fault |
| Needless gap | 9 | Not explained |
| Short chain | 75 | Of ten examined, most lack a match that should have grown the report; the rest lie around hand-overs |

### Working them off

The first fix, with the harness's silence corrected, left 53 failures. The causes, in the engine:

- **The clock can fall across a hand-off.** No message carries it from one incarnation to the next. The search allowed for
  that, but the code that picks events and counts steps by their clocks did not. That gave a silent miss (510918) and a
  false report (1133328). Such a hand-off was also forgotten once its records expired, which gave a false link (1095218).
- **A report waited for events that could not belong to it.** Its last growth took in matches from after the 10 s, waited
  for their causes, and was dropped while waiting.
- **Growth needed the verdict to be proved again,** which fails once the records have expired. A report that has gone out
  now grows regardless.
- **A step count in doubt showed no steps,** and the path to an actor missed a persistence callback that ran after later steps.

Three causes lay in the test. The harness ended a node's silence on any batch, where a monitor goes by the watermark's
age; that explained the late cases. The verifier chose between twin events by times that could not tell them apart. And it
gave a violation to the first report that fitted, leaving none for a report that fitted only that one.

Seeds 0 to 999,999 then had 2 failures, which was misleading. About 650,000 new seeds, from 1,000,000, had 11: four false
reports (two of them the verifier's mistake), a false link, a miss, a short chain and four needless gaps. With the false
reports and the link fixed, a third range had 5 in a million. Its two false reports have one cause: a forbidden order whose
steps could not be counted stayed open without a gap, and once those steps expired the count went on without them. It now
gets a gap. The reruns with that fix were cut off by a time limit, with no new failure by then. Each new
range has shown a new fault, so there are probably more. [The next round](../bugs/order/last-wrong-answers.md) found them.

Two kinds were left failing on purpose. Where `history` is untrue and the early event was not recorded, the engine discounts
the loss, as the statement asks, and so misses the violation; excusing that in the verifier would hide what an untrue
statement costs. And a sequence is proved afresh at each judging, so one that stays open past the step log becomes a gap.

Each of the five patches in `lab/conformance/mutants` makes the 3,000 cases of the build fail.

## A slow verify

With a rule that every shipment breaks, `verify` ran for over 7 minutes on 160,000 violations. Gaps listed thousands of
keys, and each trigger was compared with each. With the keys hashed, a like run of 34,000 violations takes 12 s.

## The burst

`verify` was stopped after 10 minutes on a tenfold burst of 578 million messages, where 362 million without one took 150 s.
That log was gone. A real burst at a tenth of the scale did not show the fault plainly: 84 s, a fifth of it in step windows.
The same workload in virtual time did, once the busiest truck and its dock were kept 2 s behind: 506 s, on little more than one core.

The first suspect was the audit of reports, which stayed on one thread below 500 of them. It hardly showed in any profile. The causes:

- **A step window cost the actor's whole backlog.** To find step 1, it asked of a few dozen steps whether each came after the
  trigger. Each "no" walked back over every step since the trigger's time. Triggers and backlog both grow with the rate, so
  the cost grew with its square.
- **All of that fell to one thread.** An actor's events are neighbours, and a parallel stream deals out long runs of neighbours.
  Threads now take small ranges as they come free.

`Horizons` keeps, for every 64 events, the latest time at which anything that their actor had received was sent. A step whose actor has heard
nothing since the trigger's time cannot come after it, so skipping it loses no path. Using that only to choose the first probe left
the rule at 65 s, since sends share microseconds and some probes still answer no. Ending the backward walk with it too gave 13 s.
A budget for searches was not considered: it would turn slow answers into no answers.

A third danger was found on paper only. The heap for 600 million messages is 20 GB and their log 10 GB, and every rule read
fields from the log at random. On 32 GiB that would go to the disk. Fields are now copied to the heap, each as wide as its largest
value, in place of the column of file positions. The heap is about as large as before, and the files are only read in order.
Varints would have needed each lane's size in bytes beforehand.

All runs had 8 cores of an AMD EPYC virtual machine, shared with other work at a load average of 30 to 110, so CPU time is the better guide.

| Log | Before: seconds; core-seconds | After | Same JSON |
|---|---|---|---|
| `sim --burst 10`, 52 million messages, 2,317 gaps, 270 reports | 84; 240 | 62; 182 | Yes, also with `--tolerance 0` |
| Virtual time, 52 million, 2 s behind | 506; 585 | 66; 167 | Yes |
| Virtual time, 52 million, 0.2 s behind, 15,948 gaps from a real burst | 99 s | 83; 191 | Yes |
| Virtual time at 15 million a second, 109 million, every node up to 2 s behind, clocks 1 ms off | Not run | 63; 340 | |
| The full burst in virtual time, 616 million, 2 s behind | Not run | 373; 1,676 | |
| The same with 16,933 gaps from a real burst, and huge pages | Not run | 389; 1,608 | |

The logs in virtual time have no reports. The full burst peaked at 21.4 GiB of a 25.6 GiB heap. The machine had more memory than
that, so a squeezed page cache is still untested.

Two things did not help. Huge pages saved a tenth of the CPU time and no wall time. And two rules of the full burst each end with
about 20 s on few threads; ranges an eighth of the size left that as it was, so it is probably a few very large searches.

## Out of heap

On a real burst of 577 million messages, with 17,502 reports and 7,045 gaps that listed 2.1 million keys, `verify` ran out of its
25.6 GiB at 35% of the last rule, `right-truck`. The simulators had ended over a minute late, so backlogs were far longer than the
2 s tried before. The log was gone again. Reading the code, and a heap histogram of a small real burst, showed three things with no bound:

| What | Size | Now |
|---|---|---|
| Every version of every gap and report, as parsed | 250 bytes for each key of each version | Versions share keys, events and links; keys are small maps; suspects are dropped |
| A clause's violations, kept until its sweep ended | A backlog breaks a 5 s deadline for most triggers: 655,000 violations in 36 million messages | Each range of events settles its own. Only concurrent pairs wait |
| Searches | They kept each stretch that they had scanned, and their tables until the next search. A report's audit kept them until the clause ended | Scanned stretches are dropped, and tables freed at once. Threads share 8% of the heap; a search that outgrows its part waits to be the only one |

The largest searches answer "no" for a planted bug of `right-truck`, whose two events a backlog has moved seconds apart. With 28 s of
backlog in 36 million messages, one took 1.25 million turns on each side, with under 100 stretches pending at its end.

Two other bounds were weighed on paper. A bit for each event would cost 150 MB for each side of each thread's search. Growing only the
smaller side would save little, since both sides were of like size.

The failure did not reproduce at a sixteenth or an eleventh of the size with the heap in proportion, probably because both the number
and the size of large searches fall with the rate. So which of the three ended the real run is inferred, not shown. The logs below are in
virtual time, except the first. They were given gaps of the real run's number and sizes, scaled, and reports that are held but not judged.

| Log; heap in MiB | Most heap after a collection, before | After | Same JSON |
|---|---|---|---|
| `sim --burst 10`, 45 million messages, its own 763 reports and 1,067 gaps | Not compared | | Yes |
| 36 million, 28 s behind, 16 times the bugs; 1,650 | 1,521 | 1,331 | Yes |
| 36 million, workers too slow for the burst; 1,450 | 1,448, with two full collections | 1,211 | Yes |
| 584 million, 28 s behind, only `capture-answered` and `right-truck`; 26,224 | 22,538 when stopped, at 9% of `right-truck` | 20,688 | Not compared |

On that last log the claims took 2,063 MiB before and 412 after. Counting garbage, the heap peaked at 23,802 MiB before and 21,530 after,
which leaves 18%, with 6.7 million violations and no full collection. Time is now the danger: `right-truck` took 721 s with 8 threads on
3 to 5 shared cores. In 53 stack samples at most one thread was waiting for another's large search, so the searches themselves are slow.
No real burst has been verified at full scale since.

## Many reports

A run with a bug in 7 flows of 10 was played through one engine with no limit on reports, which gave 119,835. Ten thousand gaps were made up,
four in five with 100 keys. The reports were parsed twice, as the watcher's file and the cluster's answer would be, and the run was verified:
46 s on 4 shared cores, with every chain checked. Fetching the reports over HTTP was not part of it.
