# Checking a starved application

**Problem.** When an application's hops take seconds, its deadlines break by the thousand, and those reports matter most.
The `starved` kind of [the real load](real-load.md) asked 1.2 to 1.9 questions a *message* while its backlog was deep, and the engine took about 100 µs for each message.
On 100 real JVMs under a rolling deploy, a fifth of the violations were reported in time, and the archives' thread was busy with questions.

We had taken nearly all of that for chains. Counting each question under the code that asked it showed three parts: chains, windows of steps, and orders that had lost their witnesses.

## What each change gains

Four real JVMs were recorded at 8,000 messages a second, with hops of 0.4 s at the median and 5.9 s for 1%. `bench/run reference --tape` played 531,000 messages with 1,332 violations.
A question that goes to five monitors counts five times, and a round is one wait of one key. Counts do not vary between runs. Each row adds to those above it, and all had the same reports.

| Change | Questions | Rounds |
|---|---|---|
| Before | 269,579 | 92,131 |
| A report that only gains a match is not explained again. A cone of effects widens by 8 times a round, and not 2 | 240,270 | 85,565 |
| After the first step, a count tries the last, and only then halves | 236,217 | 84,448 |
| Walks and first receives reach 7.4 s back, and not 6 and 1.6 | 203,167 | 78,902 |
| A report's parts are fetched side by side. An outline has the news of an actor whose one message was stale | 198,583 | 68,269 |
| A message is followed whatever its sender's node is doing now | 171,935 | 63,168 |
| A report that gains one of its trigger's effects needs no way to the actor | 149,983 | 61,797 |

The next change is the recorder's, so it needed a new recording, which had 931 violations.

| Change | Questions | Rounds | Of the archives, if memory is searched for 40 s |
|---|---|---|---|
| Before, on this recording | 180,929 | 48,922 | 8,332 |
| All of the above, with news beside a dated cause | 60,068 | 20,666 | |
| Chains go on where they had to wait, and all keys share old records | 51,792 | 13,333 | 732 |

Four copies of the second recording were played to both builds side by side, once, on busy cores, with the same 2,788 reports. The new build has all that landed meanwhile.
In its three worst stretches of 10 s, a message took 72, 35 and 11 µs before, and 33, 12 and 5 after. The first stretch has the compilers' start.

## Three causes that nobody had guessed

- **A stalled sender hid its own messages.** Whether a cause was recent enough to follow was judged by its node's pace in the receive's slice. A starved node has hardly any, so a message of 1.6 s passed for a timer of long ago.
  Now the kind of the hop decides: a message that an actor takes is always followed, and the owners' extents say how old it is. The pace is still used for timers and results.
- **A backlog of over 5 s erased the news.** A record has one spare word, and an old cause's date took it. So news failed in just the case that it was made for.
  Each step then cost a search through all the actor's steps since the trigger, a slice a round: 1,847 searches for 107 triggers in one sample, and every one said no. The word now holds both, with the news as a distance that is rounded up to 8 ms.
- **Every chain asked the archives for the same records.** The lab's flows begin at a thread that once waited for the cluster to form. In a run of under two minutes those records are in memory, so no benchmark showed it.
  A key owner now keeps 8,192 old records for all its keys. Undecided ones are left out, since their outcome changes them.

## News in a search

In a burst on ten machines, one simulator fell 4 s behind, and one window of steps took 94% of all questions. Each asked whether a step was after its trigger.
News decides that only if all of it is older than the trigger. One fresh message, or a clock that may have fallen, leaves it to a search, which went back through the actor's backlog a slice a round. Meanwhile its forward side grew in each round.

Records now carry their news to a search. It leaves an actor's own order at the first step whose news is older than the first event, less the clocks' error.
It does not if that event is on the same node, or if any link was lost meanwhile. A backlog of 23 slices behind one fresh message takes 8 questions in place of 44. This was not tried on those machines.

It does not help where the fresh messages have large pasts of their own, as when a group of nodes is behind together. The two cones must then pass each other.

## Work that was done again

A key that waits is judged again from the top. A report was built from up to four chains, each of which described its events anew, in each of about ten rounds.
Events are now described once for a key. The causes are fetched by a chain that goes on where it stopped, so `Causes` has lost its second mode, which only guessed what a chain would need.
At first these kept events counted as the searches' records do, and three tests of the heap's bounds failed: keys gave way for what was only a cache. They now go first when room is short.

| Not built | Why |
|---|---|
| News for a whole node | Entities start all the time, and each start may follow a stop elsewhere. It would nearly always say nothing |
| Explaining a report while its causes are fetched | It needs a second, scratch chain, and saves about four rounds of 14 |
| Owners that pass a walk on among themselves | The causes take fewer rounds than the effects, beside which they are now fetched |

## Tests

The property test catches a search that takes any news for old, in 12 of 400 cases, and one that trusts news about the first event's own actor, in 4 of 600.
Only `SlowFlowsTest` tests the word that holds both a date and news.

## On real monitors

Five monitors with heaps of 2.5 GB were sent 24 copies of the second recording: 96 nodes, and about 192,000 messages a second. It was one run on ten crowded cores, whose disk took up to 9.5 s to sync, so its times say little.
All 21,672 violations were reported, but only 14% in time. At first 52% of the triggers were under a gap, and **0.27% were never checked.** The verifier found nothing false or missed. There were 107 questions in 1,000 messages.

Late checking took over a minute, at only about 10,000 questions and 200 reports a second. We did not profile it. The kind has not run at full size.

## What is left

Nearly all questions now fetch chains: about 50 for a report that also gains its late match. Most ask each of five owners what followed a few records, since slices go round the monitors.
