# A gap said "checked late" before its reports were out (checked-late-early)

**How it showed.** A story called a trigger held that was reported just after. Its gap already had `checkedLate` with 0 left.

**Cause.** A late pass takes the first one's place once it is no more than a second behind that one. If a key of the first pass waits for
a long chain, the late pass gets there while its own key still waits. The gap was stated at that moment. Had that key then ended as
unchecked, it would have got no new gap either, since the old one covered its time.

| Option | Result |
|---|---|
| Replace the first pass only when no key waits | Not built. Under load some key always does |
| Have readers ask the key's owner | Stories do. Other readers cannot |
| **Replace as before, and hold the statement back** | `CheckedGaps` keeps it until the new pass has judged all the time that readers were told of, and adds the triggers that ended unchecked meanwhile |

The first two scenes passed with the bug. In one only the late pass waited, and so was not let in. In the other the first pass's chain ended
at once, in the skipped time. `CheckedLateTest` has both passes wait. The count of triggers that end as unchecked has no test.
