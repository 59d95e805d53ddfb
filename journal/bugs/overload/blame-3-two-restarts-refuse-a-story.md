# Two restarts have a harmless story refused for an hour (blame-3)

**Found by** the test of work that is given up.

**How it showed.** Monitors with 256m told the story of a dock that gets manifests. Two got SIGTERM while it was told again. With all five back, it was refused, since it had "filled their heaps". None had run out of memory.

**Cause.** Read from the code. Such a story is under warnings for seconds, though it ends. A monitor that shuts down takes none back, and `Runaways.monitorsToRisk` counts each process that is gone.

**State.** [Fixed](blame-1-harmless-work-given-up.md) for this work, of which no monitor now warns. Heavier work is blame-heavy.
