# cats-effect's `cancel` of an ended fiber ordered whoever asked for it (cancel-ordered-too-early)

**Found by** the author of the hooks, who noted it in [the decision](../../decisions/fibers-are-chains-of-callbacks.md).

**How it showed.** A step that only built `fiber.cancel` came after that fiber, which could hide a race.

**Cause.** For an ended fiber the method returns the constant `IO.unit`, which can hold no past. So the hook read the past at once.

**Fix.** The hook returns an equal `IO.Pure` that holds the fiber's end, and that is read when it is run. This is an exception to the rule that no hook replaces a library's object:
it is of the library's own class and equal to the constant. Stamping the constant would have ordered every user of `IO.unit`.

**Tests.** `cats-cancelThatIsNeverRun` in `LibrariesIT.waitsAreNeverRaces`, seen failing, and the way `cancelByAnother`.

**Cost.** One object for each such call.
