# Rare seeds of the property test, by cause

| Seeds | Cause | State |
|---|---|---|
| seed-140010066681, 140030043566, 140030078687 | A question about a freed name shares 50,000 records among its slices. From time 0, or over hours, each had a share of one. The first guess, a hand-off, was wrong | Fixed. Time counts from the first join, and a share is at least 4 |
| 150010003715, 150010070771, 150020026630 | A count of steps that waits for a write no longer watches its actor. It then began again at its last count, hours ago, which had expired | Fixed. It notes the quiet time first |
| unrelated-rare | A read's write was a little older than the window, and so was not looked for. Beside a loss the read passed for that of a lost write | Fixed for 7 of the 20 seeds that were tried, and for the find's first. Of the rest, two that were traced still had a read with no sure write. [The rest](unrelated-rare.md) had other causes |
| seed-140030007698, 150010075194 | A verdict waited for a write's position, and then a silent node held the slices up for 5 s. A real leader states a gap at 8.5 s. The test had a stand-in for that beside slow steps, but not beside writes | The test was wrong. The stand-in now covers writes too, but only in a turn in which a live node is over 2 s behind. The case has not been run on real monitors |
| 4301261 | A node fell silent in time that was put aside, so the hole was noted only from the skip's end. A late pass went that far without the node, and became the copy. Its records were then never checked late | Fixed. Such a pass does not become the copy |
| seed-3800012128 | The same beginning. By our reading the pass then goes on and takes over, with the hole in it | It passes now that no time is put aside, and is a find |
| seed-3800030785 | A report grows by a later match. The stored chain has a wait before the trigger, and the chain that is made for the new match leaves that wait out, so it finds no fork | Fixed. The wait was shown because a path of the `when` passed it, and the later search found another path. The trigger now notes such waits. Marking every such match as cut short was rejected, since nearly all are whole |
| seed-160010000820 | Of the simulation: two backlogs in a row, and the leader's gap is still open 10 s later | Open, not traced |
| 150010025695 | The chain was true. The verifier gave a join to the wrong one of two equal reads, and then said "two ids" | The verifier was wrong, and now first excludes the events that are settled |
| seed-140010085852, and probably 140030051405 and 140030085038 | A trigger's waits follow each other with no break, and together pass the limit of one | Fixed for races. The wait is counted from the earliest pair that is still undecided, which the trigger's own partners show |
| seed-140010059774, 150010075301 | Where orders are unknown a report shows the three nearest that may be unordered, the three nearest that surely are, and three late ones | The contract asked for the impossible. Take two runs with the same records, in which an unlinked call does and does not order the three nearest matches. One needs the next three shown, and the other allows only six in all. The contract now names both sorts, and the verifier allows nine only in a run with an exit |
| seed-150010015207 | `through` beside threads gives a gap in a case with no exit | It passes now. We did not find out which change did that |
| seed-166012000057, 166015000723 | A late pass makes a suspect of a trigger whose handler still runs. It is never stored, by our reading because no loss is to blame yet and its time is covered. When the outcome proves lost, it counts as shown | [Fixed](missing-suspects.md), and 166015000847 with them |
| seed-166010000833 | A late pass replaced a race's suspect by one with guessed values | [Fixed](seed-166010000833-suspect-replaced.md) |
| seed-196100000184 | A race's trigger has two sets of values that a loss leaves in doubt, and one is true. A pair has one id, so it gets one suspect, here with the other set | Fixed. The suspect leaves out the values in which the sets differ, and the verifier accepts that for the suspect of a race with a sequence. A second id would have changed the ids of reports |
| seed-770450, 3400005416, 29000318 | A violation on a removed node has a gap and no suspect. The test declares the node gone, and then hands its further batches to the monitors, and counts them as arrived. A real intake refuses those | A fault of the test, [since mended](../../decisions/restoring-the-tests.md). All three pass if it declares a node gone only once its batches are in. That was undone, since no run then had a node that is gone with batches under way. It should drop those batches, and count them as not arrived. The first guess was that `LateChecking.mayStillCome` overlooks a gone node's last second, but changing that mended only one of the three |
| seed-150010059722 | The same, but the node is silent for 400 s, and its records then come | The test was wrong. Its monitors had logs that keep nothing for late checking, where real ones keep what they have room for. They now do, and the violation is reported |
| seed-150010040817 | The same | It passes now, and the build runs it. We did not find out which change did that |
| 166400005341 | A sequence beside a killed container has a gap for a lost outcome, and no suspect | Fixed. An earlier event of a sequence had to match surely to be shown, and one whose handler a kill had cut short did not |
| 12400003313, 102400003235 | A chain lacks its fork, as in seed-3800030785 | [Fixed](../../decisions/saying-why.md#two-rare-seeds) (seed-12400003313). It is another cause: the later fork is a shown event that leads to the match only by a wait which the chain leaves out |
| seed-12400003823, 167400004629 | A true report lacks a matching event that came late | The first was the verifier's mistake. Twins have no one count of steps, so it allowed the report to settle at the first twin's step, and still owed growth until 10 s after the deadline. It now counts from the report's own time in that case. The second [is fixed](../../decisions/saying-why.md#two-rare-seeds) |
| 167400002226 | An answer beside slow steps takes 10.2 s, as in seed-100000008863 | Open: [two waits add up](waits-add-up.md) |
| seed-7160200001662 | A chain stops at a Kafka read, 16 ms after its write, in a run with pauses of 200 s | [Fixed](archive-answer-hides-a-recent-write.md) |
| 168200000757 | A true report is late beside a late node and an unrelated dead one. The two waits seem to add up, as in seed-150000000239 | Open: [two waits add up](waits-add-up.md) |
| 11160700000414 | `caused by … through` beside a dead neighbour, in a run with Kafka, gives a suspect where its causes would decide it | Fixed. The causes were all known, but the question about lost writers walked them again, and gave up on meeting a node that is related to the loss |
| 161800001132 | A true report lacks its third late match, as it seemed | [Fixed](../rules/late-confirmation-leaves-the-window.md). The report was false |
| 11160800001189 | A violation beside a lost node has a gap and no suspect | [Fixed](both-passes-leave-a-suspect-out.md) |
| 161800000772 | The same | The test was wrong, though not by a clock, as we had guessed. The trigger is a `persists`, whose write came 9 ms before its node's last watermark, and whose confirmation was lost. The test now goes by the confirmation |
| 168800000942, 7160800001027, 161800001246, 178600000001, -081 and -265 | A true report is late beside an unrelated dead node, and a late node or a slow handler, as in 168200000757 | Open: [two waits add up](waits-add-up.md) |
| 7160200300159 | A rule with no key stops `checkedThrough`, on a slow network with short searches, so later violations have no answer when the case ends. 0.8.0 does the same. It looked like archive-rounds | [Fixed](archive-rounds.md) |
| 168200300114, 168200300138 | A true report is late beside an unrelated dead node and a late one, as in 168200000757. 0.8.0 does the same | Open: [two waits add up](waits-add-up.md) |
| 3200001645 | A trigger with a forward window is unchecked beside an unrelated dead node | The test was wrong. The trigger is a `persists`, which is a write that the dead node may have read, as the contract says. The test knew that only of the writes that are queried |
| 17166000010685 | A killed container gets the loss "it ran on after it was declared gone", and a trigger near it a needless gap | The test was wrong. A message of that node was taken 400 s after it was sent. A real agent says how old such a cause is, and the test's did not |
