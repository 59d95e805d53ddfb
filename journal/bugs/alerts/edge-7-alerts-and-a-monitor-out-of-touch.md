# A monitor that was out of touch silenced alerts (edge-7)

**Found by** the examination of the edges of plain use (edge-7).

**How it showed.** A removed monitor still ran and was scraped. The only application exited, and `CauselineNoAgent` never paged.

**Cause.** That monitor serves the cluster as it last knew it, and the alerts took the largest or smallest value of all. It could silence `NoRules` and `NotChecking` too, and keep seven warnings firing.

**Fix.** A recording rule names the monitors that are not ready while another is, and each alert on the cluster's state leaves them out.
Leaving out all that are not ready would end every alert at each election, and start its wait again.

**Tests.** Three cases in `alerts.test.yml`, two of them seen failing. The third guards the election. `lab/finds/run edge-7`.

**Cost.** The alerts on counters still read every monitor, so one that catches up can repeat a page for a report that it had missed. Leaving it out could lose a page after a restore.
