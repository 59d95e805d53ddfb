# page-46: screens were blank while they loaded, and a move lost the reader's place

**Found by** the test of the web page.

**How it showed.** Coverage was blank for 6 s. Moving to another monitor lost the scroll position and a half-typed search.

**Cause.** Nothing was drawn before the first answer. Another monitor is another origin, which shares no storage or history state.

**Fix.** Each screen says "Loading…" until then. The place and the typed text travel in the address's fragment, and the new page takes them out.

**Test.** "a screen says that it is loading" in `web/test/lists.js`, and "a page that a monitor serves moves on when that monitor freezes" in `web/test/page.test.js`, seen failing.
