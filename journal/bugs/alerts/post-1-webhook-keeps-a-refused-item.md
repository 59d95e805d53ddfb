# post-1: a webhook offered a refused item for ever

**Found by** the examination of the clients' fixes, by reading K9's fix.

**How it showed.** A receiver answers 500 to one report, which is set aside. Once mended, it answers 400 to that report. The webhook offered it every 30 s for ever,
`WebhookStuck` never ended, and each new leader repeated everything since that report.

**Cause.** Only the first offer could lead to giving an item up.

**Fix.** An item that is set aside and then blamed goes back to the head of the queue. There it meets the usual proof: three refusals, a notice that is taken, and one more refusal.
Giving it up at the first 400 would have been shorter, but a receiver that refuses everything for a while would then lose it.

**Cost.** The other items wait for that proof, about 10 s.

**Tests.** `WebhookTest.aReportThatWasSetAsideIsGivenUpOnceTheReceiverBlamesIt`, seen failing. `aReportThatWasSetAsideOutlastsAReceiverThatRefusesEverything` guards against the shorter fix.
