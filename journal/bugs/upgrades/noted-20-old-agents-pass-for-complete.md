# An old agent passes for complete (noted-20, open)

**Found by** reading the changelog: new monitors take agents of 0.3.0 to 0.6.0, and know nothing of the bugs that those still have.

**How it shows.** `lab/finds/run noted-20` runs the case of admitted-4 under the agent of 0.6.0. Of 60 verdicts, 20 are false reports and 20 are silent misses.

**Cause.** An agent declares what it cannot record, but only what its own release knew of.

**Why no monitor can be right.** Take two programs under that agent. In one, a step's task reaches another thread by a way that 0.6.0 does not see, and sends there. In the other, that thread sends of its own accord.
Both leave the same root in the same records. The report is true only in the second, and `old-agents` demands such reports. So the doubt cannot be kept to what was not recorded.

These were weighed, and none was built.

| Way | Why not |
|---|---|
| Take an old agent's time for a loss | It is the only sound one. But every missing event would then be a suspect, and every rule under a gap, so agents of 0.6.0 would no longer work with these monitors. The find `old-agents` demands their reports |
| Give its node a gap, and go on reporting | That ends the silence, but not the false reports, and a healthy run under an agent of 0.6.0 would always have a gap |
| Name the old agent among a report's assumptions | No verdict would change, and the misses would stay silent. Reports with an assumption do not page, so all paging would stop during an upgrade |
| Doubt only the rules that name what old agents miss | They miss `sends` and orders that any rule may need, and their records do not say where. The list would be all rules, or would be wrong |

Only [collections](old-agents-collections-passed-over.md) show in an old agent's records, and those give a gap.
