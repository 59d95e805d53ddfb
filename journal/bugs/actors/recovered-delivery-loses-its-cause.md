# recovered-delivery-loses-its-cause: a delivery that was repeated after a recovery had the replay as its only cause

**Found by** a tester.

**How it showed.** An outbox with `AtLeastOnceDelivery` restarted before its confirmation. 20 of 20 repeats were reported under `must be caused by`.

**Cause.** Each `Delivery` was stamped with whatever its actor was doing. In a recovery that is the replay, whose causes are known.

**Fix.** A recovered delivery has [unknown causes, and a known past](../../decisions/unknown-causes.md). They are recorded only when it is sent, since a replay makes many that it then confirms. What the actor does for `RecoveryCompleted` keeps its own causes.

**Tests.** `FailureOrderIT` (`RedeliveryScenes`), and `lab/finds/run recovered-delivery-loses-its-cause`.

**Cost.** Two records for each recovered delivery that is sent. Its `caused by` is unchecked.
