# The page contradicted its chains (page-45, -46, -48, -51 to -53, user-7)

**Found by** reading the page in a browser, beside a simulator whose nodes were paused and killed.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| page-46 | A suspect said "no Confirm followed within 30s", above a chain in which it followed after 1.3 ms | A suspect had the summary of the violation that it might be. What was in doubt was the count of steps | If its chain has a match, it says "it is in doubt whether the Confirm followed within 5 steps and 30s". The engine writes that, so the command and webhooks say it too |
| page-48 | 506 reports said "No event that fits the clause was seen", though the ack came 15 s later from a node that had stood still | A report gains matches only for a few seconds, and the sentence had no time | It says by when. The page then reads the key's story after the deadline, and names a late message and the nodes that were silent in the window |
| page-45 | A search's story had other events under its copied address | Only Trace pinned the story's end | The search pins it too, until a report takes the story's place |
| page-51 | "Muted, so it alerts nobody" after the mute's end | `triage` is of the time at which the report came | The page reads the group's present mark |
| page-52 | Each page of a story showed the whole story's times, and Until refused the page's own format | | It gives the page's times too, and takes that format |
| page-53 | A key that was pasted with a space found nothing, with a hint about quotes | Spaces count in a key, and must | The hint names the space, and links to the search without it |
| user-7 | A gap's heading named one rule, and counted six suspects that `suspects --rule` did not find | The heading has the first part's rules and all parts' suspects | It counts them by rule |

For page-48, a stored report could have gone on gaining matches. But each violated trigger would then stay in memory for minutes, and a report would change long after it was posted.
The page cannot match a pattern, so it claims only that a message of that name and key came.

**Tests.** `web/test/story.js`, `SummaryTest` and `CommandsTest`.
