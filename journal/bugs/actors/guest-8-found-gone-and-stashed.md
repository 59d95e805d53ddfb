# guest-8: a handler that finds an actor gone, and then stashes, leaves its actor unordered with that end

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A parent found its child gone, remembered that, and stashed the job. Its next step's send was reported as not preceded by the child's last send.

**Cause.** `Frame.end` drops the looks of a step that is put aside.

**Fix.** A handler's looks are recorded at its end, even if it has stashed its message. They then lie between two steps. Looks into a stash were dropped in the same place, and are kept too.

**Cost.** A record for each such look, and one to hang them on.

**Test.** `lookAndStash` in `OrderIT`. `lab/finds/run guest-8` runs the case that showed it.
