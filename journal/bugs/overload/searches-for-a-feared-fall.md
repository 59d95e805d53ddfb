# Late checking after a burst took minutes for one slice, and stopped the present (feared-fall)

**How it showed.** Ten monitors of 8 cores carried 15 million messages a second until two lost power, and then skipped. Six minutes after all load had ended,
late checking had not finished, and a million triggers of `paid-release` were unchecked. Monitors with no load skipped again, one of them 15 times more. One was rested as slow,
and `checkedThrough` stood still for over 40 s.

## The cause

In the profiles of the last two minutes, 82% of the `keys` threads' samples were in `Search`, under `StepWindow.findWhetherInWindow`. One monitor spent three and a half minutes there on one thread, while the others' late checking waited.

A busy truck takes more than five steps while a release is on its way. A witness settles that, unless [a clock may have fallen](../../decisions/clock-falls.md). Then each such
trigger needs a search among busy actors, widened by the clocks' error. A slice rules a fall out by asking the slice before it. But that one's starts and stops were dropped with its cells,
after 30 s at most and after 1 s if room is short. So **late checking feared a fall in its first slice, and again after each long pause.** The searches then made the next pause.
That the cluster's falls came so is inferred: the profiles do not show why a fall was feared. It fits that three more monitors began such searches as soon as their long wait ended.

A turn also went on with every key whose answers had come. With many large searches it took seconds, and the present takes one slice a turn.

## Measuring it

`bench/run reference --rate 600000 --nodes 40 --seconds 6 --seed 4201` ran with a stated clock error, and with a fall forced in one slice of its 60. Hops of 20 ms at that rate stand for hops of 1 ms in the burst.
Each figure is one run on crowded cores, in nanoseconds of the engine's thread for a message.

| Hops; error | No fall | One feared | The same, with the smaller budget below |
|---|---|---|---|
| 1 ms; 25 ms | 1,909 | 4,175, and 51 triggers unchecked | 4,587, and 55 |
| 20 ms; 100 ms | 2,553 | 24,919, and 57 | 7,151, and 503 |

So one feared slice of 60,000 messages cost about 80 s, where linking it takes a small fraction of a second.

## Options

| Option | Verdict |
|---|---|
| Give a search the small budget of those against the clocks, once most of its records lie outside its two events' times | Our first idea, and built. It cut the cost fivefold, but left nine times as many triggers unchecked, and would do so in healthy systems with crossings. Dropped |
| Keep every slice's starts and stops for two minutes | It costs memory in every burst, and does not help after a takeover or a restart |
| **Link the slice before again, only for its starts and stops** | Chosen. It is done if only late checking waits, and the asking slice has 256 starts and stops to ask about. Such a slice asks no further one |
| The same for a takeover's replay | Not done. It would add one slice's linking to the takeover, and was not measured |
| **After 50 ms of a turn, each late pass goes on with only one of its searches** | Chosen too. Costly late searches of any kind then take longer, and leave the present its turns |

**Tests.** `LateSearchesTest`. Each failed before its change.

## What is left

Where a fall is real, or a loss may hide one, the searches cost what they did. Each round of a search also sorts and places all its open links again, which was about half of the time.

**The takeover itself still failed,** with 40 to 60% of the cores idle. The lag jumped from 2 to 14 s at the deaths, and all skipped 8 s later. `checkedThrough` had been 3.7 s old, and beyond 3 s
large checkpoints are put off by their size, which fits checkpoints of about that age. Their replay is some 200 million messages. Younger checkpoints were not tried:
they are put off because they [filled the disk that the ledger needs](../../decisions/what-feeds-on-itself.md). Why only some monitors linked meanwhile was not traced.
