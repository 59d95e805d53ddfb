# A dead letter of the framework's message did not put its listener after the recipient's end (admitted-17)

**Found by** the test of the limits that the manual admitted.

**How it showed.** `GetRoutees`, `Tcp.Write` and two others gave 40 false reports of 40.

**Cause.** Only three listed classes of the framework's found the recipient gone.

**Fix.** The list is deleted: every dead letter does.

**Tests.** `frameworksLetter` in `OrderIT`.

**Cost.** A few records for each such letter to an actor that had a past.
