# Fresh gaps pass the queue

## The problem

The feed has reports and gaps in one order. In a flood, a reader on a slow link heard of a gap over 30 s after it was stored ([gaps-wait-behind-reports](../bugs/overload/gaps-wait-behind-reports.md)).

## What was built

A reader who is over 200 positions behind is first given the gaps of the last 15 s that lie beyond its page, with the position that it had. Each comes again in its turn, so a reader that ignores them loses nothing.
`GapsAhead` notes once a second where the feed ended, and so knows which gaps are fresh. A stream gives each version once. A page cannot know what its reader has had, and repeats them.

They come newest first and without their suspects' chains. Gaps that list keys or suspects share 512 kB a page, and the others are never crowded out by them. A stream writes 100 items at a time, where it wrote 500.

| Option | Why not |
|---|---|
| Send whole gaps, on `stream` alone, as the first patch did | Those with suspects queued behind each other, and came 21.6 s late. `changes` gained nothing |
| Send the brief form | Its empty list of keys would say that the gap covers none, and a reader would take its suspects for cleared |
| A second cursor for gaps | Only programs that were changed would have it |
| Put them at the end of a page | A reader who goes on from the last item's position would never advance |
| All gaps that lie ahead, however old | Whoever reads the history would get them on every page |

## What it costs

A program that refuses a position which does not rise must allow that for any gap, and not only for the overdue one. The audit's `one-feed` and the harness's `feed` were changed so.
A gap still waits for the page that is being sent, and for the socket's buffers. On `changes`, large gaps [can still come late](../bugs/overload/gaps-wait-behind-reports.md).
