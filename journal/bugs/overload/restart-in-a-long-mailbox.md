# One restart of an actor with a long mailbox makes each of its triggers search (restart-in-a-long-mailbox)

**Open. Found** by a tester of the [sleeping triggers](../../decisions/sleeping-triggers.md). 0.8.0 has it too.

**How it shows.** An actor has 2,000 messages, which take it 30 s, under a window of steps. Its supervisor restarts it once. One run each:

| Restarts | Questions | Unchecked triggers | Violations with no report in 10 s, of 40 |
|---|---|---|---|
| None | 2,977 | 0 | 0 |
| One | 170,874 | 395 | 16 |
| Each 5 s | 420,039 | 1,661 | 29 |

All of those lie under gaps.

**The cause,** read from the code. An actor's news is one clock, the latest that it has heard. The supervisor's signal passes the mailbox and is fresh, so news can no longer show that a step does not follow an older trigger.
The supervisor may truly have heard of some of them, so each is searched by itself, and again for each later step. Any message that overtakes the mailbox does the same.

**No fix was tried.** The one signal's past could be fetched once and shared by all sleepers, and news could then go on without it. Questions belong to one key today, so that is a change of design.

These were thought through, and not built:

| Option | Why not |
|---|---|
| A count goes back only to the last step that is known not to follow the trigger | Each trigger would still read each of the actor's steps once, which is the square of the mailbox |
| A feed passes through the supervisor's step | That step follows the supervisor's last one, which is of the previous restart, and so newer than the triggers |
| The recorder keeps a signal out of the news, unless the supervisor has an event of its own | It changes what a batch's news means, and does nothing for other messages that overtake |

[Each rule's share](../../decisions/each-rules-share.md) does not help the rule itself. With a restart each second, one later run on a crowded host had 773,123 questions, 1,666 unchecked triggers and 27 late violations.

**Test.** `lab/finds/run restart-in-a-long-mailbox`, which is expected to fail.
