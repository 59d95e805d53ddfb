# turn-2: a monitor that restarts while starved stays at "catching up"

**Found by** the examination of the fixes to membership, twice in this release and once in 0.4.0.

**How it shows.** Five monitors share two cores under a 25-fold burst, and two are restarted. They said "this monitor is catching up" for over 90 s, a minute or more past the end of the load,
while the others checked late. Only three of five worked in that time. K21's script gives no result in the same way when its six JVMs share one core.

**Cause.** Not found, and no fix was tried. A guess is that late checking takes the processor time that the cold JVMs need.

**Test.** `lab/finds/run turn-2`. It depends on the machine's speed.

**Now.** After [the changes for cold monitors](../../decisions/cold-monitors.md#beside-a-cold-application) the script passed in both of two runs, on cores that other work crowded.
It was not run just before those changes, so they may not be the reason. A restarted monitor still took 45 to 70 s to get its share while the overload lasted.
