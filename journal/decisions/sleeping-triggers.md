# A trigger in a long mailbox sleeps

## The problem

One actor that fell 25 s behind its mail put every rule 50 s behind, at 2% of the monitors' capacity ([long-mailbox](../bugs/overload/long-mailbox-stalls-checking.md)).
Three costs grew with the time that a message lay there. The first two were known from a profile. The third showed only once they had gone.

| Cost | Why |
|---|---|
| Five visits a second | A count that was put off was tried again after each `stepWait` |
| One count listed the whole mailbox | It began at the trigger's clock, with a limit that grew eightfold a round |
| A question to 78 slices for each message that lay there for 10 s | `FirstReceives` sought its first receive, which did not exist yet. This one needs no window of steps |

## What was built

- **`Sleepers`** wakes a key with the first slice whose [news](flows-with-no-search.md) may have reached the trigger. It allows for the clocks' error at the time of waking, since a fall can become known later.
  A sleeper is still visited every 30 s, so that a count is noted before its records expire if the actor has stalled. A trigger whose actor has taken a few steps and gone quiet sleeps too.
- **A count begins where the backlog ends.** The outlines only suggest that place. The first steps that are listed there must show by their own news that nothing before them followed the trigger.
- **A sleeper's first receive is not sought.** It is if the trigger outlives its sleep.

| Option | Why not |
|---|---|
| Trust the outline for where to begin, as the first patch did | An outline knows actors by fingerprint. Another actor's old news would have dropped real steps from a count |
| Wake at the trigger's clock less the greatest possible error | That is a second, and so ten more visits for each trigger |
| Let triggers that only a feed covers sleep too | Every slice of a busy actor would wake them, which is twice the old rate. They are still polled, for as long as their message is on its way |
| Seek two first receives a second in each partition, and the rest after a minute | **Built, and taken back.** It also cured windows of time. But sends that are never received then all asked at once after a takeover, about slices whose indexes had gone. `LateWithLittleRoomTest` had 22,000 such questions, and did not end. Keeping new indexes for a second did not save it |
| Give the witness up once many seeks have been in vain | With no archive, that could cost an old trigger its verdict |
| One question for many keys' first receives | Questions belong to one key. It would still cost 78 look-ups for each message |

## Figures

`LongMailboxTest`, 200 triggers:

| | 0.8.0 | Now |
|---|---|---|
| Visits, for a mailbox of 2, 8 and 25 s | 2,598, 8,594 and 25,780 | Under 2,000 each |
| Questions, for one of 12 s | 400 | Under 200 |

The find, with five cold monitors on two cores where it asks for three. One run each:

| Build | Greatest lag | Of 220 late bookings, reported | Other rule's reports late, of 301 | Exit |
|---|---|---|---|---|
| 0.8.0 | Over 54 s | 64 | 211 | 1 |
| Sleepers, and the shorter count | 16 s | 220 | Not noted | 1 |
| And few early seeks, in the form that was taken back | 9 s, on one monitor | 220 | 0 | 0 |
| As built | Under 3 s, and no gap | 220 | 0 | 0 |

## What is left

A message that lies in a mailbox for over 2 minutes still gives its violation a gap. Under a window of time there is no news, and [the slices say which sends are worth seeking](../bugs/overload/mailbox-with-a-deadline.md).
Messages that were sent within one microsecond cannot be told apart by news, and each needs a search: a first form of the test sent 4,000 at one instant, and had not ended after ten minutes.
