# Quick elections

## The problem

I expected a takeover's time to go into restoring and replaying. But with the leader and another monitor killed under `bench/surge/two-killed`, the ledger stood still for 6.4 s, and the dead were taken out after 7.5 s. No slice can be sealed meanwhile.

| Cause | Took |
|---|---|
| A follower of Ratis sleeps for a whole timeout, and only then looks whether one has passed since the last call. So 1 to 1.4 s means 1 to 2.8 s | 2.6 s |
| Followers have no connections to each other. Each election begins with TLS handshakes in cold code, on saturated cores, and a round ends after 1.4 s | The rest |
| After 1.5 s with no leader, `Contact` closed the connections that were just being made | |
| Busy monitors gave one that was not heard 5 s, since it might only be starved | Up to 5 s, side by side with the above |

## What was done

| Change | Why |
|---|---|
| A peer whose port refuses a connection is down at once, and gets no patience | Its machine has said that the process is gone. A silence still takes 1.2 s |
| Every 10 s each follower asks the others how they stand, through the connection that a vote would take | The connections are open, and the code has run. Those that answered are tried again when an election drags on, and closed only if that fails |
| When its monitor misses the leader, a voter asks again. If a majority has had no call for 0.6 s, the one with the longest log, and of equals the last by name, stands at once | All get the same answers, so no vote is split. It uses Ratis's own call for handing on the lead, so safety is Raft's |
| For 2 s, a new leader keeps the workers that it hears | In four of eight quick elections it took out a sound follower, whose last heartbeat still said that it had no ledger |
| A refused peer is tried once a second, and a dead follower every 0.7 s after the first 2 s | Trying ten and five times a second took about 6% of the three survivors' time, mostly for making TLS engines and channels |

| Rejected | Why |
|---|---|
| Shorter timeouts in Ratis | They would also depose a leader that is only starved, and need more heartbeats |
| Standing on the monitor's word alone | A forced election skips the pre-vote, so one monitor with a broken link could depose a sound leader again and again |

## Measured

Seconds from the kill until the dead were taken out, one run each on a crowded machine.

| Load | Before | After |
|---|---|---|
| `two-killed`, steady, saturated | 7.5 | 1.9 |
| 20,000 messages a second | | 1.1 |
