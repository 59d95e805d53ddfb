# restart-backoff: a typed restart forgot the children that it had waited for

**Found by** a tester.

**How it showed.** Under `restartWithBackoff`, an old child's last send and the new child's first were called a race. All 16 correct flows were reported, and paged, and 8 violations were missed.

**Cause.** The supervisor takes each child's death notice, which is no step. Entering an actor records nothing unless it sends, so only a notice that completed the restart counted, and only if the new set-up sent something. The generated test showed that a plain `restart` had the bug too, with several children or a silent set-up, and so had `onPersistFailure`. It also showed a second bug: if the last child was stopping by itself, the failure was no cause of the new set-up.

**Fix.** Each such notice is recorded at once, and the set-up joins the failure.

**Tests.** `FailureOrderIT` (`RestartScenes`), and `lab/finds/run restart-backoff`.

**Cost.** One record for each child, and one for each restart that waits.
