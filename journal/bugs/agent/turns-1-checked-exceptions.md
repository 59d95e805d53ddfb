# turns-1: the agent changed a checked exception

**Found by** the examination of the day's changes to the agent.

**How it showed.** A persistent actor's signal handler threw an `IOException` under `onFailure[IOException](restart)`. With the agent the actor stopped for good: 6 of 6.

**Cause.** The handler was watched through a `java.lang.reflect.Proxy`, which wraps each checked exception that its interface does not declare. The function that wraps unstashed messages, and a scheduler's marked tasks, had such proxies too.

**Fix.** `StandIns` generates a class that lets any exception pass. The agent now makes no proxy.

**Test.** `WatchedTest`, seen failing, and `lab/finds/run turns-1`.

**Cost.** One small class for each interface, made at its first use.
