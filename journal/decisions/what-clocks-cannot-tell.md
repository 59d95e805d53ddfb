# What the clocks cannot tell

Six known issues were about wrong clocks. In five, some clock showed a part of the fault, and that part is fixed.
For the rest there are two runs in which every clock that Causeline reads gives the same, and which need different answers.

| Id | One run | The other | Why no answer serves both |
|---|---|---|---|
| skew-1-two | The leader's clock is slewed fast | The only other clock is slewed slow | The right paces differ by one part in 12. Where a node sees the difference, it now gives a gap |
| skew-3-length | The machines are off for 10 minutes, and their clocks are set back by 70 | They are off for 1 minute, and set back by 61 | A window of 5 minutes is over in one only |
| skew-4-reset | All clocks pause for 3 s between two spooled events, and the reboot takes 30 s | Nothing pauses, and the reboot takes 33 s | The second is every power loss, whose spool must be checked |
| skew-6-fast | A JVM starts with a clock that is 30 s fast, and is paused for 30 s | It starts 30 s later, with a right clock | That holds for any length, so only a gap over all time would serve |
| oracle-1-adrift | The wall clocks were 2 s slow, and are set right | They were right, and are set 2 s fast | To follow them is right in one and wrong in the other. In both it adds 2 s to the windows of that time |
| K16d | The power is off for 10 s, and all five clocks are stepped an hour ahead | It is off for an hour more, in which the application's machine is paused | The second needs a gap over that hour, for a JVM that ran elsewhere. The jump is the safe answer |

## Options that were not built

| For | Option | Why not |
|---|---|---|
| oracle-1-adrift | Steer cluster time towards the wall clocks, by 50 parts in a million | It would pass the test, whose step is 2 s. But an hour would take 833 days, in which each window of an hour is 180 ms off: wrong verdicts in place of wrong dates |
| oracle-1-adrift | Step it while no node runs | A wrong step ahead could never be taken back, which was K16 |
| skew-1-two | Go by the raw hardware clock, which is never slewed | A slew also corrects a hardware clock whose pace is wrong, and then the raw one is the false one. Java 17 cannot read it either |
| skew-1-two | Give agents a vote | It could help where they run on two more machines. Pings prove only one bound of an agent's clock, so it needs a new protocol, for clusters that are only for development |
