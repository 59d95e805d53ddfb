# page-43: a `found-gone` link was an unexplained dotted line

**Found by** the test of the web page.

**How it showed.** It had no label and no legend, even where it alone proved the violation.

**Cause.** The diagram drew it as it does an actor's own order.

**Fix.** It has both.

**Test.** "a link to whoever found an actor gone has a label and a legend" in `web/test/lists.js`, seen failing.
