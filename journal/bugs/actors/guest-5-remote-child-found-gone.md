# guest-5: finding a child gone that was deployed on another node does not follow its end

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A remote child sent `First` and stopped. Its parent found no such child, and its next send was reported as not preceded by `First`. So it was on Akka after `children`, a spawn with the same name, a selection and a remote pool's `GetRoutees`.

**Cause,** from reading: `TracedActor.isParentOf` and `StoppedActors` go by paths, and a remote child's path is not below its parent's.

It is open, and no fix has been tried. `lab/finds/run guest-5` shows it.
