# Witnesses on demand

## The problem

[Earlier work](many-rules.md) had fitted the witnesses to one more file of rules. `more-shapes.rules` was written to break them, and did: at 40,000 messages a second,
17 of its rules asked 304,010 questions for 541,139 triggers, of which none was a violation. A question costs about 40 µs, as much as a whole flow of 41 messages.
We printed the row of each key that asked, and found these kinds.

| Kind | Why the witnesses failed | Cure |
|---|---|---|
| A third actor remembers the event, and acts later | A cell knew only its first receive | **Carriers.** Each receive by such a kind of actor walks back through its causes, and leaves a small cell with every event that awaits it |
| Another rule's event lies on the path | It became the parent, listed no senders, and was dropped | **Long paths.** All cells list four senders, walks go back ten slices, and rows keep such cells until they have been quiet for 1.5 s |
| An event with several keys lies on the path | It passed for a parent of every key | Its keys are listed |
| `must not be caused by`, with both events present | Witnesses said only yes | A flag says that the parent is the only way to the key's other events. A chain of such cells that ends at a root says no |
| Flows share a key, such as an amount | The nearest event was tried first, and was another flow's | One that witnesses tie to the trigger is tried first |
| A window of steps spans slices | The walk over the actor's steps ended with its slice | It goes on in earlier ones |

## Always, or on demand

The first, second and last cures cost every message something, and no rule's text shows whether it needs them. That depends on the application's flows.

| Option | Finding |
|---|---|
| Always on | Not built. Following steps into earlier slices alone was 1.7% of the engine's time under `teams.rules`, and spared questions worth about 1% |
| Carriers are the actors whose id is the key | It needs no learning, but fails for a key of two values, and for a name such as `order-42`. It stays, for one hop |
| The first four actors that hear of an event | A planner that notifies three trackers fills them. Not built |
| **Key owners count the orders that only a question showed, and tell the slice owners** | Chosen. A clause needs over 20 misses, at one in 200 visits, or for steps one in 40. The carrier's kind is read off the path that the search found |

At first 21 misses in a row gave a hint for 5 minutes. One stall or a cold start has that many under any rules, so misses are now set against 3 s of visits.
A hint for paths or steps lasts 10 s, and eight times as long whenever it is missed again, up to 11 minutes. The figures below are from before that change: learning again raises the 40 s runs to 36,190 questions (`more-shapes`) and 7,355 (`untuned`).

No verdict depends on a hint, so one may be lost. A monitor that restarts learns again. The events that were linked before a hint came still cost their questions.

## What each gained

`bench/run reference --rate 200000 --nodes 54 --seconds 40 --seed 311 --rules more-shapes.rules`, with 3.5 million triggers. Counts of questions do not vary between runs.

| Variant | Questions |
|---|---|
| All | 12,216 |
| No carriers | 321,010 |
| No long paths, and so no waypoints either | 734,965 |
| Several keys pass for any | 178,142 |
| Witnesses never say no | 77,640 |
| No hints at all | 1,343,527 |

`untuned.rules` was written first and not run until the end. It asked 7,217 questions for 2.7 million triggers, and 340,791 with no hints.
Trying the witnessed event first has a test, but no figure of its own. Nor has taking allowed events and held sequences by the short path.

These are ns a message in the third 10 s, with four JVMs side by side on eight threads of a very busy host. Only the ratios mean anything.

| Rules | Round 1 | Round 2 | Round 3 | State |
|---|---|---|---|---|
| `more-shapes.rules`, no hints | 8,881 | 8,310 | 8,111 | 135 MB |
| `more-shapes.rules` | 4,116 | 4,298 | 4,249 | 156 MB |
| `reference.rules` | 2,460 | 2,377 | 2,648 | 31 MB |
| `teams.rules` | 4,522 | 4,943 | 4,361 | 178 MB |

## A hundred distinct rules miss their target

They were to cost at most 1.5 times the reference rules. `teams.rules` costs 1.6 to 2.1 times in the engine alone. On five real monitors at the full rate it cost 2.2 times, in one run of each at 68199056:
228,000 messages a core-second against 495,000, with no gap.

Searches are not the cause: it asks 37,448 questions for 4.8 million triggers. It has 3.2 times the triggers, and by our count of a flow three times the cells, and its profile is flat.

| Idea | Why it was not built |
|---|---|
| Settle a trigger in the linker, where its event is in the same slice | The event's cell must still travel, since an earlier trigger may be open |
| File a key of two values under the one that other rules use | Nothing says which value is selective, and editing one rule would move another's state |
| Keep no event for `must be caused by`, and walk the trigger's causes | A report must show the nearest matches that are no cause |

## Wrong guesses

- Waypoints were kept only when a visit ended. So one clause's question dropped them, and the next clause asked too: 30,993 questions for one rule, and 1,086 once that was mended.
- The list of several keys grew by exactly what it needed, and so was copied for each event. That was 7% of the engine's time, and quadratic in a slice's size.
- Carriers first worked only within a slice, since the request was written in one byte order and read in the other. No test failed, because a missing witness is never wrong.

## Tests

`WitnessHintsTest` has a scene for each kind. It failed for each of six mutants: an effect that ignores `through`, its order or its event, one step too many, several keys that pass for any, and the nearest event first.
It first passed with the second, since the race's senders were too old to be listed. The property test gives three cases in four their hints at the first miss.
It caught a record with two causes that claims one, in 1 of 300 cases.

## Limits

- A window of steps that stays open for over about a second asks at each step of its actor: 5 questions a trigger and more, with 50 steps over a shipment's life.
- So does a busy actor that takes more steps than the window has while the trigger's message is on its way, if that way leaves the slice.
- That no path passes `through` certain actors takes a search, and so does that two events are not ordered.
- A key with over 96 cells keeps no waypoints or effects.
