# A plugin's `tell` threw, where its loader hid the agent (closed-loader-cannot-send)

**Found by** a tester. A review found the same mistake in `TestRunners`.

**How it showed.** `NoClassDefFoundError: io/causeline/agent/trace/core/CallSites` at the first `tell` of a class whose loader overrides `loadClass(String)`.

**Cause.** Each transformer had to remember to ask whether the loader sees the agent. Two of the four did not.

**Fix.** All extend `Transformer`, whose `transform` is final and asks before it returns any changed class. Such a class loads unchanged.
Its sends are still recorded by the host's framework, so it is no gap, and a send that a rule names takes its line from the stack.

**Tests.** `HarmlessIT.aPluginWhoseLoaderHidesTheAgentCanSend`, seen failing; `ArchitectureTest.everyTransformerHasTheSameBase`; `lab/finds/run closed-loader-cannot-send`.

**Cost.** One look-up of a loaded class for each class that is changed.
