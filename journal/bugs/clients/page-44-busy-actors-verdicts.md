# page-44: a busy actor's violations were lost among its verdicts

**Found by** the test of the web page.

**How it showed.** 152 verdicts had no key or time, and the 4 violations were out of sight. A trigger's remark named no clause.

**Cause.** The list was in the order of time, and made for a key's few verdicts.

**Fix.** The worst come first. Each has its event's time and fields, which select that event in the diagram. A remark names up to three broken clauses.

**Test.** "violations head the verdicts, and each leads to its event" in `web/test/story.js`, seen failing.
