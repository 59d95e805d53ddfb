# Two kills or pauses give up a harmless slice (blame-1)

**Found by** the test of work that is given up.

**How it showed.** Monitors with 256m got 200 manifests at once, which they check with no gap. The one that linked the slice was killed, and so was the next. A third gave it up, under a gap of all rules, and two violations were never reported. Pauses of a few seconds did the same. Each fault must come within about 0.1 s, so the script watches the files `runaways`.

**Cause.** Read from the code. Linking within its budget can take a quarter of the free heap, of which garbage is no part. `Runaways.stops` counts each warning that stands, whatever became of its process. [The design](../../decisions/runaway-work.md) accepted this for two kills.

**State.** [Fixed](blame-1-harmless-work-given-up.md) for this work, of which no monitor now warns. Heavier work is blame-heavy.
