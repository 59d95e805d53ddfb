# A short silence expires with a long one, and is never checked late (ordeal-3)

**Found by** the test of the core under faults. In a random run with overlapping silences, no silence's gap was called checked.

**How it showed.** The log kept two minutes, and one node was lost for good. After 85 s a second was silent for 55 s, and meanwhile a third for 7 s. In two runs, none of the second's 20 violations got a report, though the log had them. Without the third's silence, all did.

**Cause.** A partition has at most two copies. For a third, `LateChecking.lack` merges the younger into the older, and `beforeTaking` drops that for its age. This was read from the code.

**State.** Open. `lab/finds/run ordeal-3` shows it.
