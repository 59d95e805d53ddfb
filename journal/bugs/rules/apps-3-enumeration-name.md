# apps-3: the `name` of a Scala `Enumeration` value was null

**Found by** the examination of the clients and connectors.

**How it showed.** With `val Approved, Refused = Value`, the pattern `verdict.name: "Refused"` missed 10 of 10 violations with no gap, and `where n != "Approved"` gave 10 false reports.

**Cause.** A field is sought before any convention, and the library's class has a private `name` that is null unless the value was given one.

**Fix.** Where the nearest `name` is that one, the value stands for itself, as a Java enum's does. A subclass's own `name` still wins.

**Test.** `lab/finds/run apps-3`, which CI repeats. It exits 1 without the fix.

**Cost.** None. The member is found once for each class.
