# Reads among a million reports

## The instrument

`bench/reads` fills one monitor's ledger with copies of the simulator's reports: 34 groups of very uneven size, a month, and 30 versions. Copies keep their shared actors, so `Gateway/2` is in a large share of them.
It then times the API, the command and the page. Filling takes 7 to 11 minutes on crowded cores.

## What was slow

Both builds ran on the same store and the same 4 cores, one after the other and not in turns. Before is the range of three runs, and after the median of five.
The old build also ran on 2 other cores, on a store that it had written. There it took 17, 1.8, 1.6 and 19 s, so the gains are uncertain by about half.

| Read | Before | After | The change, each by itself |
|---|---|---|---|
| Groups of a busy actor | 30.5 to 31.2 s | 0.55 s | Each report was read to learn its group. The rows of keys, actors and traces now hold it |
| 10,000 reports as JSON | 25.0 to 25.7 s | 5.8 s | The monitor parsed and wrote each, the command did so again by way of a tree, and a pattern looked for control characters. Both now pass the bytes on. These three were not timed apart |
| Groups of 29 days | 2.5 to 2.8 s | 0.33 s | Each place became a string, and went through two sorted sets. A bounded iterator now counts them, and copies none |
| A group, with a rule that is not its own | 2.4 to 2.9 s | 0.03 s | Each member was probed. A group has one rule, so one tells |

`status`, one report, a page of any list and all groups took 30 to 60 ms before, and were left alone. The command's start of about a second is now most of each of its times.
The command gives a read 4 s at first, so the first row could not be had through it in that time.

## Options for the groups of an actor

| Option | Why |
|---|---|
| Merge the actor's index with each group's | Needs no new row, and so helps old stores too. But it reads every report's place, however few the actor has. Not built |
| A counter for each actor and group | A write more for each actor of each report, and no use with a time. Not built |
| **The group's id as the value of the rows that exist** | It adds 32 bytes to each, before compression, to a store of 3 GB. Rows of earlier releases are empty, and their reports are still read |

Counters by the hour would make a time's groups constant. At a third of a second for a million they were not worth a migration.

## Stories

A story's time does not depend on the number of reports, but on how much time it searches, even if that is nearly empty. With 35 minutes of records, most of them idle, a key's story took 1.8 to 3.7 s on crowded cores,
of which about 0.3 s were processor time. It asks for 40 s of records in a round, and each round waits for at least two turns of the archive's thread, which are 4 ms apart or more.
Answers now say how much they read, and a stretch doubles, up to ten minutes, while that is under 4 MB. `StoryTest.quietTimeIsSearchedInFewRounds` counts the rounds. The story was not timed again, and one over busy time gains nothing.

One monitor with 768 MB then archived 27.6 million messages, and was restarted without its log on 2 crowded cores. One key's story took 13.2, 5.3 and 1.4 s in three tries in a row, a busy actor's 0.8 s, and the command 6.0 s.
That archive had only 297 MB, and may all have been in the file cache. **An archive that is larger than memory has not been timed.**

A story of a rule that has since been edited still reads all of that rule's later reports. Looking them up by the story's actors was considered. But an id that is hashed or withheld would then hide a report.
