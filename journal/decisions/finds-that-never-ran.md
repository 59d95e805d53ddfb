# The finds that had never run on 0.8.0

[The last checks](last-checks.md) of 0.8.0 left many finds unrun, so the known issues could have lacked a bug that was back. 315 were picked to run on 92d3b95e8, and 185 did, at low priority on crowded cores.

| Result | Finds |
|---|---|
| Passes | 179 |
| Fails, as its mark says | all-rolled-back, services-notifying, strict-other-service |
| Marked open, but passed | services-overlapping. One run does not show a fix, so it stays open |
| Fails, against its mark | pause-is-one-row left keys unchecked, and has passed since on newer code. In overdue-gap-waits-for-the-ledger, the command showed the gap after 11.4 s, and the other four ways within 9.4 s |

Crowded cores may explain those two failures. The second, too, passes on newer code with free cores. Neither was repeated on 0.8.0 with free cores.

## Not run

Time ran out for 99: K16d, accent-3, accent-6, admitted-12, admitted-27, admitted-28, agent-5, anew-3, api-9, apps-13, blame-1, blame-2, bridge-11, bridge-16, bridge-8, cellar-1, cellar-1b, cellar-1c, cellar-2, cellar-3, cellar-4, cellar-5, cellar-5b, census-2, census-3, census-3b, chore-4, clients-5, clients-6b, clients-8, core-1, gate-names-no-test, guest-1, history-3, history-7, hooks-6b, judge-3, keep-1, keep-5, kept-2b, killed-stash, leads-1a, leads-9, libs-1, libs-10, libs-11, libs-12, libs-2, libs-3, libs-4, libs-5, libs-6, libs-7, libs-8, libs-9, machine-holds-up-the-start, noted-1, one-thread-more, operator-12, operator-2a, operator-5b, ops-2, order-3, outside-8, pipeline-with-no-join-is-unchecked, press-2, press-3, press-4, press-5, public-3, record-6b, record-6c, review-1, review-3, review-4, rules-10, runaway-key, runaway-leap, runaway-reading, runaway-stall, runaway-story, seen-7, services-faults, services-linked-jdk-http, services-no-acks, services-replay, skew-1, spill-1, store-2, tally-2, tide-2, tide-2-shared, tide-3, upkeep-3, upkeep-5, upkeep-7, vault-3, verdicts-1, verdicts-7.

These 31 need cores of their own: admitted-30, skew-4-reset, skew-6-fast, skew-6-fast-witness, neap-3, fleet-growth, fleet-paused, fleet-slow-link, fleet-witness, left-too-high, K4, K12, kept-7-silent, noted-49, noted-50, full-log, stress-1, stress-2, stress-3, stress-4, turn-2, noted-20, old-agents, old-node-through-upgrade, ops-1, agent-17b, noted-39, noted-39b, order-4, rules-11b, K11.
