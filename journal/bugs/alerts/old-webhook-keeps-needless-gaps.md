# old-webhook-keeps-needless-gaps: a webhook of long ago kept needless gaps from being withdrawn

**Found by** a tester.

**How it showed.** After a `--webhook` URL was changed, no `unknown-class` gap was withdrawn again.

**Cause.** A withdrawal waited until every cursor had passed the gap's end. A configured URL's cursors are never dropped, and one of them is a count.

**Fix.** It waits for none, since the feed now [keeps that end](../clients/feed-never-ends-a-withdrawn-gap.md).

**Tests.** `WithdrawnGapTest`, and `lab/finds/run old-webhook-keeps-needless-gaps`.
