# Testing that a gap was needed

## The problem

The verifier accepts a gap for any trigger, because a gap is never a wrong answer. The property test had one further rule: a case whose
twists lose nothing must have no gap. That says nothing once a node has died. An engine that flagged the whole fleet for one dead job
passed, and so would one that was made cleverer by guessing, if no case held the situation in which the guess is wrong.

## The options

| Option | Outcome |
|---|---|
| Compute for each trigger whether any run that fits the delivered records could change its verdict | Not built. It is exact, but it is the engine's own hardest problem again, and the contract lets a monitor stop short of it |
| Limit the share of unchecked triggers over many cases | Not built. A share hides a whole kind of clause, and names no case to shrink |
| For one fault at a time, write down what the contract owes, from the ground truth | Chosen: `Owed`. It is sound and far from complete |

Each situation is drawn twice. With no other fault it can show a needless gap. With more faults it can show a guess.
Situations are kept to certain last digits of the seed, so that the rare seeds which once failed keep their meaning.

## Where the test was wrong

Each of these first read as a fault of the engine.

- A node that dies before its first batch has not said that it is unrelated.
- An entity that starts after a loss began may have lived on the lost node a moment earlier, and left a callback there.
- Once an entity's host has exited, the entity could move to the lost node.
- Shrinking removed the twist by which nodes state their ties, and so made every case of an unrelated death fail.
- A split brain put two incarnations on one node, which no framework does.
- The verifier ordered an incarnation only after the latest one to start. With a third one inside the life of the first, it called a true link false.
- It also ordered an incarnation that was merely idle before a later one. Only a stop, or the end of its node, orders the two.
- A pause could fall while the logs closed, which put deadlines into them that the monitors never reached.
- On a slow network a keyless clause could take longer than the test ran on. A real monitor would put time aside. The test now waits while `checkedThrough` moves.
- Two equal sends of one step differ only in their recipients. Placing them by time alone gave 34 false links in one run on separate machines.
- A loss that lasts two hours is taken slice by slice. A pause passes in one leap of simulated time, so such cases seemed to stall. They now pause for 200 s.

## What it found

- A first report could list more than three unordered matches, and under `N distinct` it could leave out the third nearest.
- The fork was not the latest event when clocks were tied, and a match that was gained later lacked the link from its fork.
- An unrelated node's death still touched keys that the node had shared.
- A step count that went on in a later slice added the steps of a split brain's other incarnation, which was a false report.
- Two more false reports in 240,000 cases: a stop that two incarnations followed was joined to only one, and a shortcut passed over values of a sequence that a later visit found.
  The second vanished when the test began to treat some keys as crowded, though nothing had mended it. Rare seeds now run without that twist.

## The long tail

Of ten seeds that failed in recent millions, five ran over a clause's budget with only 300 or 1,000 events. Three gave a wrong reason for a gap,
and two were never checked late.

| Fault | Change | What lost |
|---|---|---|
| A sequence held each first event against each second | `Beginnings` groups events by the values that they give, and seeks one ordered way for each group, back from the trigger | A larger budget only moves the tail |
| An `unless` read the whole key for each event | It first tries what cut off the last event, and asks for the order against the trigger first, since all events share that answer | |
| A search over its budget was called an unreadable value, or expired evidence | The search's own doubt is kept | |
| A late pass waited for a lag of under 1 s, which one slow node can deny until the copy has expired | After 10 s with no lack, a lag of under 2 s will do | Starting at any lag would restore 60 copies in the middle of an overload |
| `caused by ... through` doubted every thread's record after any loss | The record's own strand is traced back | |
| A restarted monitor took an old cause for lost if any node's pieces were missing | Only the pieces of the record's own node count | |
| In a hot key, any clean exit with live entities left every open forward window unchecked | It counts only for an order, and only if an entity that the walk reached has started again | Ignoring the last node's exit works only with no clock error |

With an eighth of the clause's budget and a sixth of a sequence's, none of 500 hot keys and 700 long runs with a sequence of three then had a gap.
Keys that wait were also judged less often by then, and the gain of each change alone was not measured.

One failure was the test's. The verifier takes a node to end with its last event, so it ordered an idle twin before the other incarnation.
The run now gives such a node one more event. Changing the verifier would have lost the order after a node's removal, since all logs close together.

Seed 973116958 still fails: a gap comes after 12.4 s. By its gaps, a pass put time aside, and flagged its open matches only with its next slice.
That slice waited 8 s for a lost batch of a node which then fell silent. A cluster's leader flags whatever is unchecked after 8.5 s, but the test
has a stand-in for that only on a slow or lossy network. A sweep at the skip itself would mend it, and has not been tried.

## A slow search that reads as a miss (archive-rounds)

It [has since been fixed](../bugs/gaps/archive-rounds.md).

Seed 130030039670 fails with "missed" and "checkedThrough stalled". It has a hot key, a slow network and slices that expire at once.
The first guesses were the quick visit, the new witnesses and `through` along threads, but abc8346f has none of them and fails at this seed too.

The trigger, at 1.976 s, has not been judged when the test stops: `checkedThrough` is at 1.700 s. It stands there for 14.0 s of simulated time,
and the test waits for 13 s. In a copy of the test that waits longer, checking ends at 43 s and the case passes.

Single visits of the key take over 250 rounds of questions. Most are of the archives, and of every fiftieth round most had one `INCARNATIONS` question.
So `Graph.ARCHIVE_ROUNDS_MAX`, which is 80, does not bound these. A real monitor's `Pacing` puts an overdue key under a gap,
but it is off in simulated time. The case has not been run on real monitors.

| Option | Why it was not taken |
|---|---|
| Let the test wait longer | It loosens the test, and hides the rounds |
| Apply the limit of 80 to these questions | Not tried. Verdicts that are decided now could become gaps |
| Ask for many incarnations in one round | Not tried. It would lose no verdict, so it is the one to try first |

## A clause with no key

The verifier tried each candidate in the window in turn. With no key and 30,000 triggers a second, one rule took 90 s for 1.4 million triggers,
on shared cores. For `caused by` and `cause` it now walks the trigger's causes or effects when those are fewer.
