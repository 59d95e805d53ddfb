# rest-1: a monitor that was slow gets its share back late (open)

**Found by** the seeded simulation, seed 8308535.

**How it shows.** Three monitors are very slow, and one stays so for 7 s. It is taken out as it recovers, and has no share 12 s later, when the simulation wants all five at work.
No answer is wrong or late, and the slow time has no gap.

**Cause.** By the trace and the code, `SlowWorkers` lets a monitor rest before it may join again, since each change moves partitions.

No fix was tried. A shorter rest would bring a monitor that is still slow back sooner, and every verdict waits for it.

**Test.** `lab/finds/run rest-1`, expected to fail.
