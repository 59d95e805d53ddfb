# controller-in-a-set-up: a controller that the application's set-up returned was an ordinary actor

**Found by** a tester.

**How it showed.** With `Behaviors.setup(context => ShardingProducerController(...))`, all 20 correct flows were reported under `must be caused by`. The generated test showed the same for the other four controllers, and for `withTimers`.

**Cause.** An actor became a controller only by the author of its first behavior.

**Fix.** Each controller's own set-up is hooked, at the one call that all five make in every supported release, which names the logger. The actor then gets a relay that takes its messages, as for a router. A set-up that runs again also clears the controller's table of sequence numbers, which a restart had left stale.

**Tests.** `FailureOrderIT` (`ControllerScenes`), and `lab/finds/run controller-in-a-set-up`.

**Cost.** One walk of the stack as such an actor starts.
