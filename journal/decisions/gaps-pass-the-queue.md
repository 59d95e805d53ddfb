# Fresh gaps pass the queue

## The problem

The feed has reports and gaps in one order. In a flood, a reader on a slow link heard of a gap over 30 s after it was stored ([gaps-wait-behind-reports](../bugs/overload/gaps-wait-behind-reports.md)).

## Where the wait came from

In one run of that script, the gaps of a frozen node were 250 bytes to 920 kB each. Their keys were at most 5 kB of that. The rest was suspects: 1.2 kB each even without chains, so a suspect is a report in all but name.
On `stream`, even the smallest gap took 7.7 s. That is the 4 MB to which Linux lets a socket's buffer grow, at 0.6 MB a second.

## What was built

A reader who is far behind is first given a **notice** of each gap of the last 15 s that lies beyond its page, with the position that it had. The gap comes again in its turn, so a reader that ignores notices loses nothing.
`GapsAhead` notes once a second where the feed ended, and so knows which gaps are fresh. A stream gives each version once. A page cannot know what its reader has had, and repeats them.

Nothing that lies before a notice grows with the flood:

| What | Bound |
|---|---|
| A notice | It has no suspects and no keys, and neither is read for it. With no keys it covers more than its gap, which is the safe side |
| The notices of a page | 199, and one that covers all the others. It has the id of the last of those, so it is replaced only when they all have had their turn |
| A stream's socket | 256 kB, which Linux doubles |
| A stream's write | It is halved while one takes over 0.25 s |
| A page | About 1 MB, as before. A gap waits for the page under way, and for its own |

"Far behind" was 200 positions. Three gaps of a megabyte are a queue too, so it is now also 256 kB, by the page's mean size.

| Option | Why not |
|---|---|
| Send whole gaps, on `stream` alone, as the first patch did | Those with suspects queued behind each other, and came 21.6 s late. `changes` gained nothing |
| Leave out only the suspects' chains, and give such gaps 512 kB a page | It was built. The newest filled that room on each page, and older ones came 12.7 and 23.9 s late in two runs |
| Send the brief form as it is | Its empty list of keys would say that the gap covers none |
| A second cursor for gaps | Only programs that were changed would have it. A position has no bits to spare, and a changed lineage tells a reader to forget all |
| Remember, in the monitor, which gaps went with each `next` | Another reader at that position, or one who comes from another monitor, would lose notices |
| Keep the keys if they are few | The store cannot count them without reading them, and they can be millions |
| Short pages while there are notices | The overdue gap keeps changing in a flood, so quick readers would have short pages throughout |
| Put them at the end of a page | A reader who goes on from the last item's position would never advance |
| All gaps that lie ahead, however old | Whoever reads the history would get them on every page |

## Measured

The latest gap, in seconds after a reader of gaps alone had it. Each cell is one run on four cores.

| Reader at 0.6 MB a second | Without chains only | Notices, seed 1 | Seed 71002 | Seed 71003 | Seed 71004 |
|---|---|---|---|---|---|
| `stream` | 12.9 | 2.2 | 2.1 | 1.4 | 1.7 |
| `changes` | 12.7 | 5.1 | 7.5 | 5.9 | 4.1 |

## What it costs

A program that refuses a position which does not rise must allow that for any gap. One that replaces a gap by its notice lacks the keys and suspects until the gap's turn. `reports --follow` prints both.
The verifier and the audit at first took a notice for timely word of every key, which a second reader caught. They now count it only for the keys that its gap proves to have, and never count the one that stands for several.
A stream carries at most about 500 kB a round trip, which is 10 MB a second at 50 ms. That is counted, and not measured.
What a reader's own buffers or a proxy hold is beyond the monitor's reach.
