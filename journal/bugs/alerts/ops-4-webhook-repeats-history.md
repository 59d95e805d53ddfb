# After a restart of all monitors, a webhook got every report again (ops-4)

**Found by** the examination of the operator's tools (ops-4). It first showed after upgrades, which seemed to be the cause, but any restart of all monitors could do it.

**Cause.** A monitor can lead before its view shows the store. The webhook then took its place from a blank view, which has no cursors. Its first write waited for the true view, and it went on to post from 0.

**Fix.** A webhook does nothing until the view names its cluster.

**Tests.** `WebhookTest.aLeaderWhoseViewIsStillBlankRepeatsNothing`, and `lab/finds/run ops-4`.

**Cost.** The first call after such a start can come a second later.
