# page-56: a story in flight never went on

**Found by** a tester, in Chromium.

**How it showed.** An `open` verdict never changed, and a reload kept the old end.

**Cause.** A story was read once, and its end was put into the address so that a copied link shows the same events.

**Fix.** A key's story, and any with an open verdict, keeps its start in place of its end. While a verdict is open it is read again, after 3 s and then ever less often, up to once a minute. An actor's other stories still keep their end, since its latest events are soon others.

**Tests.** In `web/test/keeping.js`: "a story in flight gains its later events and verdicts, and so does its address".
