# guest-8: a handler that finds an actor gone, and then stashes, leaves its actor unordered with that end

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A parent found its child gone, remembered that, and stashed the job. Its next step's send was reported as not preceded by the child's last send.

**Cause,** from reading: `Frame.end` drops the looks of a step that is put aside.

It is open, and no fix has been tried. `lab/finds/run guest-8` shows it.
