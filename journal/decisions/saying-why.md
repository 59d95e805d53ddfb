# Forks that are sends, and reasons that are true

## The problem

A report could be right and still point at nothing (user-2, user-5, user-6). Under `through` it had no fork. Behind futures its fork was a `(callback)`.
A broken `must cause` showed only its trigger, a dead letter named nobody, and "incomplete" named no row.

## The fork

The latest event that both chains share is still found as before, and is stored as `parting`. The verifier checks it as strictly as it did the fork.
The fork is now the application's first send on the way from there to the match.

| Option | On Ditto's race |
|---|---|
| The shared event itself | `(callback)` |
| The last own send before it | `PolicyId`, a look-up that the publication happened to need |
| The first own send after it, on the match's side | `PublishWithAck`. Chosen. The second option remains for a match with no such send |

So a fork need not come before the trigger. It is the send that nothing waited for. Groups still go by `parting`, so that mutes survive the upgrade, unless that is a callback.

## Under `through`

If the match itself comes before the trigger, it is the latest shared event, and so there was no fork.

- Leaving out only the match fails. On Ditto the policy's supervisor passes the request on, and later passes the cache's look-up on, so the fork would be there.
- So the trigger's causes are followed back only as far as allowed actors. If those share nothing with the match, the latest shared cause counts.
- The chain often lacked the path, since an actor's earlier steps are no causes. It is now searched for, for the three nearest matches, where the order is known to exist. The verdict and its assumption have mostly asked that already.
- Of the chain's paths, the one that enters the fewest refused actors is described. A thread or a stream is named only in a chain with no crossing, since a crossing may let it pass.

A race that is ordered by accident now shares a group with the same race that is not.

## A missing later event

The trigger's effects are followed to the window's end, up to 600 records, and three ends are shown: failures, dead letters and unhandled messages first, and then the longest branches.
One end would often be a metric's. The cone of effects also holds the later sends of the trigger's own step, and whoever only waited for a result, so those are filtered out.
That a branch ended there is said only if the cone is whole.

The first version passed every test, and was wrong in three ways on Ditto:

- It took the effects for a tree. A callback follows both its set-up and its result, so an answer that was read passed for a dead end, and the way shown skipped the hops between.
- It ran on into the next request, which had found a result cached. A callback that other work sets up for a result which is there already is now left out.
- Healthy Ditto publishes to dead letters where nobody subscribes. Such ends now take two places of the three at most.

These questions come last. A chain gives up on old records after 48 rounds, and what only explains must not use those up. Nothing that explains can make a chain incomplete.

Someone else's odd cases then found two false sentences. A request that looped 3,000 times "got as far as" the hop at which the search ended, so it now says "at least".
And "nothing was seen to come of that" stood above the step's own timer, which fired after the window. A send has no record until it is received, so the sentence now speaks only of receives.

## Dead letters

The agent already wrote which end a dead letter had found, for the order. The chain now follows that link, and adds the stop's causes as far as where they join the chain.
An end that the agent has forgotten is known only by its name's code. Finding it is a search that can exceed a trigger's budget, and so could turn a report into a gap. It is not made.

Three of six kinds of dead letter that we tried have no end (dead-letter-names-nobody): a reply after its ask's time-out, a reply to no sender, and a selection of nobody. The agent now says which, in the place of the thread's name.
An aside on the letter's strand would have said it too, but `through` would have had to pass one more record, and a flood of dead letters would have had twice as many.

## Cost

A replay of 7,648 violations of one rule was profiled once before and once after three short cuts: a parting that is a send is the fork, the report's own links are read only where a wait is left out, and dead letters are found without a sort.
Relating the matches fell from 84 of a report's 260 samples to 40 of 147, while adding the causes took 50 and 43. Before those, the whole replay took 47 and 52 core-seconds, against 43 and 43 on 0.7.0, with all other changes since.
Following a stuck request's effects was not timed by itself.

## Two rare seeds

| Seed | Cause | Fix |
|---|---|---|
| seed-12400003313 | The fork was sought among the match's causes as they are built alone. The report can show a wait that those leave out, because another match led to it | The report's own cause links count too |
| seed-167400004629 | We first guessed the hot key's index, but the key was not busy. The entity had moved, so a later look at the reported trigger was in doubt, and a trigger in doubt does not grow | A report that was proved goes on growing, as it did for earlier events |
