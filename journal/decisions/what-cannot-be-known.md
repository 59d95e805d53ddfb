# What cannot be known

These known issues had no fix. Each is now an [assumption](../../docs/promises.md#assumptions), because there are two runs that give every agent and every monitor the same input, and that need different verdicts.
A gap for both would be sound. The last column says what it would cost.

| Id | One run | The other | A gap for both would cover |
|---|---|---|---|
| K6b, order | Thread A sends `Ack` and writes a row. Thread B polls for that row, and then sends `Release`. The rule holds | B sleeps for as long, and reads no row. It is a race. Both threads make the same calls of all that is hooked | Every race whose earlier event is also earlier on the clock, which is the bug that the product exists to find |
| noted-8 | A program with no agent copies a record from one topic to another, where it is read | That program makes the same record from a timer, at the same moment | Every verdict after any request from outside |
| K6b, `history` | A shipment's first event is its `Booked`, as the rule says, and no `Ack` ever came | An `Ack` came before the `Booked`, a month before the agent was attached | Every missing event of a flow that may be older than the records |
| A misspelling that is another class's name | The rule is `never dead letter Terminated`, and means Pekko's class. It holds | Its author meant the application's `Terminate`, which does become a dead letter. The file and every JVM are the same | Every rule on a message of the framework that never comes. A slip from one of the application's own names to another is no different, so in the end every `never` that holds |
| skew-1-two | The leader's clock is slewed fast | The only other clock is slewed slow | Every window, as soon as any clock is corrected |
| thaw-2-most | Three monitors of five stand still for 10 ms each second, with their clocks | Those three are right, and chrony moves the other two ahead by 10 ms each second. It may slew by 8 ms between two heartbeats, and a heartbeat's delay hides the rest | Every long window while any one monitor is slewed. `FrozenMonitorsTest` has both runs, and the second is rightly decided today |
| skew-3-length | The machines are off for 10 minutes, and their clocks are set back by 70 | They are off for 1 minute, and set back by 61 | Every window that spans a power loss |
| skew-4-reset | All clocks pause for 3 s between two spooled events, and the reboot takes 30 s | Nothing pauses, and the reboot takes 33 s | Every spool that is read after a reboot |
| skew-5-writer | A payment was written an hour ago, by a right clock | It was written just now, by a clock that is an hour slow. The journal has the same bytes | Each recovery of an event from before the agent was attached, for years |

The same holds for a pause that is shorter than the jitter of a ping: a node that stood still for 20 ms and pings at once gives the same answers as one that ran on, and whose ping waited for 20 ms.
Only a later answer tells them apart. [Batches wait for one](times-bounded-from-both-sides.md) from 50 ms on.
If none comes, a node that stood still for 0.6 s, and whose answers have been as slow since, looks like one whose uplink is congested. Batches then state up to 450 ms. To state more would lose every record of every slow link.

[What the clocks cannot tell](what-clocks-cannot-tell.md) has the options that were not built.

[A buffered envelope](../bugs/actors/envelope-opaque.md) (envelope-proxy) has its two runs in its own entry.
## Folders that are all rolled back (all-rolled-back)
The monitors stop at 10:00, and their folders are copied.
| | One run | The other |
|---|---|---|
| Then | They run on, store a report, and stop. Every JVM exits. The copies are put back | They stay off. Every JVM that ran has ended unheard |
| At 11:00 | They start | They start |
| They should | Refuse to serve, since an acknowledged report is gone | Serve with no operator, as after any power loss |
At 11:00 each monitor has the same bytes on its disk and the same clock, and no agent is left to ask. All that could differ lies outside those machines.
| Way out | Why not |
|---|---|
| Ask for the operator's word after every restart of all five, as `monitors init` does for empty disks | A power loss at night would then stop all checking until morning. That common fault would pay for a rare one that an operator causes |
| Let agents remember the ledger's position | It works only while one runs on, and one wrong agent could stop a sound cluster. Such an agent already joins anew, under a gap |
| A counter in an outside store | It makes each start depend on a service that Causeline does not otherwise need |
Both runs give the hour a gap, so the second promise holds. If only a minority is rolled back, the others have the report, and nothing is lost.
A JVM with neither a spool folder nor a witness has [its own two runs](../bugs/recovery/noted-6-no-trace.md), and [so has skew-6-fast](what-clocks-cannot-tell.md) where no witness runs.
