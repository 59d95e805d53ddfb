# war-namesake: in a WAR, the application's `Done` also matched the framework's

**Found by** the test of admitted-14's fix, which had covered only an executable jar.

**Cause.** A class is the application's if some class under its root package uses the framework. The actors lay in `WEB-INF/classes`, and that prefix was taken for their package. So the messages' jar passed for a library.

**Fix.** The prefix is known. For the rest of the kind, a listing that is incomplete now says so, and a name that the framework also has may then mean either class, which gives a gap and no wrong verdict.
It is incomplete if a loader names a place that cannot be opened, or if the loader has the framework while the listing does not, as under a container's loader that names no places.

| Other option, not built | Why not |
|---|---|
| Take every loader of an unknown class for incomplete | Build tools put filters in the chain that hold no classes, and right verdicts would become gaps |

**Tests.** `lab/finds/run war-namesake`, and two in `ClassPathTest`. No real servlet container was tried.
