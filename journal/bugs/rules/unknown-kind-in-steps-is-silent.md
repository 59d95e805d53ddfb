# A misspelt kind in a window of steps was silent for good

**Found by** a tester of 0.8.0.

**How it showed.** `must be followed by Truk(t) sends Confirm within 2 steps` had 8 open triggers, no report and no gap.

**Cause.** A name in what a `must` asks for gets its gap when the trigger's window closes. An actor of an unknown kind takes no step, so this one never did.

**Fix.** The kind of a window of steps that can last over 5 s gives its rule the open gap of any other unknown name. We did not flag the triggers instead: a service that only starts late would leave them unchecked for good, while the rule's gap is withdrawn.

**Test.** The find of this name.
