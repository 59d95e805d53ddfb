# accent-5: an entity's start did not come after the message that started it

**Found by** the test of the framework's less common idioms.

**How it showed.** An actor got an ack and started an entity, by a first message, by `StartEntity` or as a daemon process. The entity's set-up sent a release.
That gave 15 false reports of 15, and as many silent misses under the opposite rule.

**Cause.** An entity's start has no cause, and that was taken to mean that it has no past.

**Fix.** An entity's first record is a wait for that message, and its start follows. So the order holds for the `starts` event too, and causes stay as they were.
A shard that puts a start off, to remember the entity or until the last incarnation has stopped, keeps the first request's stamp. A daemon process's pinger follows its own spawn.

| Other option, not built | Why not |
|---|---|
| An unknown past | Each start would put every search across that moment in doubt |
| The message as the start's cause | The manual promises that there is none, and all that a set-up's timers ever do would be caused by one message |
| A wait after the start | A rule on `starts` would still be wrong |

**A failed attempt.** At first the engine was left alone. It took the wait for the message's first receive, and `lab/check pekko-reference` had 58 false links. A walk along effects now leaves that record out.

**Cost.** One more record for each start of an entity. It was not timed.

**Not covered**, by reading alone. A send from a typed entity's factory, outside its set-up, is still a root.
If a container is killed in a set-up that has recorded nothing yet, the wait is lost with the start, and the next incarnation does not come after that message.

**Tests.** `SpawnsIT`, `EntityStartTest`, and the find `accent-5`.
