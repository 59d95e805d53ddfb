# After a takeover, a hot key's report gained no later match

**Found by** reading, when late passes were mended in the same way.

**How it showed.** A report was stored while a node was silent. That node's three matches, from just before the verdict, then reached the next owner. A match that came 7 s later was not added.

**Cause.** Among over 256 events a report shows only the three nearest. The next owner took those three for shown, but a stored report gains only later ones. A late pass knew that, but only until it took the first one's place.

**Fix.** A pass notes when it took over. A report that was settled by then grows as a small crowd's does.

**Test.** `HotKeyTest.aReportGainsALaterMatchAfterATakeover`, for another owner and for a late pass.
