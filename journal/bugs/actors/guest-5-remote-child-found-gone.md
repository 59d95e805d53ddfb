# guest-5: finding a child gone that was deployed on another node does not follow its end

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** A remote child sent `First` and stopped. Its parent found no such child, and its next send was reported as not preceded by `First`. So it was on Akka after `children`, a spawn with the same name, a selection and a remote pool's `GetRoutees`.

**Cause.** `TracedActor.isParentOf` and `StoppedActors` go by paths, and a remote child's path is not below its parent's.

**Fix.** At the death notice of a remote actor, the agent asks the cell whether that is its child. If so, the notice counts as a child's end, and frees the name below the parent's path (`Ending.noteDeath`). A notice with no stamp, as for a node that is gone, leaves the finder's past unknown.

**Cost.** One record for each remote child's end.

**Test.** `remoteChild` in `AnswersIT`. `lab/finds/run guest-5` runs the case that showed it.
