# A set-up that threw was blamed on another kind (the rest of last-1)

**Found by** reading.

**How it showed.** A set-up would have called `branch.make(context)`, but threw first. Its failure had the kind that its own class's `make` gives.

**Cause.** `Forecast` resolved an overridable call on any captured object of a fitting type.

**Fix.** If the code has got an object of that type from a field, a call or a cast, the forecast gives no kind.

**Cost.** A rule that needs the kind of such a failure gets a gap.

**Test.** `KindsIT.oneThatCallsAnotherObjectDoesNotGetTheKindThatItsOwnWouldMake`, seen failing.
