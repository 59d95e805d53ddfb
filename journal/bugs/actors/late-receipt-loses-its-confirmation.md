# late-receipt-loses-its-confirmation: a receipt was caused by whatever released it, and not by its confirmation

**Found by** a tester.

**How it showed.** A sharded consumer took longer than the controller's own ask. 10 of 10 correct flows were reported under `must be caused by`. The tester also suspected a lost `Ack`, and a job that work pulling repeats. The generated test confirmed both.

**Cause.** A receipt was joined to the message in hand. After a time-out that is the next job's demand, and after a loss a retry or a later confirmation. A job that was taken back kept only the stamp of its first send.

**Fix.** Each has its own.

| Case | Now |
|---|---|
| The ask has timed out | The parent gives each job a slot, in which the child leaves its receipt's stamp. The receipt is caused by that, and only comes after the message in hand |
| A retry makes up for a lost `Ack` | Whatever a consumer's controller says is confirmed is joined to its latest confirmation |
| A later confirmation does | The receipt's [causes are not all known](../../decisions/unknown-causes.md). Its own confirmation lies on another node, and no message names it |
| Work pulling takes a job back | It also comes after the news that its worker is gone |

Joining the child's demand to all confirmations since the last one needed no slot. But each receipt would then have been caused by the others' confirmations, and a later job's `Ack` can release a receipt too.

**Tests.** `FailureOrderIT` (`ControllerScenes`), and `lab/finds/run late-receipt-loses-its-confirmation`.

**Cost.** One small object for each job, and one record for each retry.
