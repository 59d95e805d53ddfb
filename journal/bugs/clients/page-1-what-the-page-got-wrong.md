# page-1 to page-11: what the page got wrong

**Found by** the examination of the page, in a real browser. page-2 is with [clients-10](clients-10-place-in-the-feed.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| page-1 | "No report fits" for a rule with 53 reports | A search kept the group of an earlier click, which the form does not show | A search drops it. While it applies, a line says so and removes it |
| page-3 | A row of 33.7 s opened a gap of 1.1 s | The screen showed the first part alone. The row also merged only the parts in its span | Both show the whole incident, and each part has its length |
| page-4 | Green with the fleet off, or with no rule | The badge looked only at the lag, and with no live node no gap opens | "Switched off" or "No rules", and no green bar. An open gap or any switch makes the badge amber |
| page-5 | Advice to run `monitors recover` during an election | The advice came whenever there was no leader and any voter did not answer | `Election`: the monitors are said to be electing while a majority of the voters runs, for up to a minute, and for the first 5 s in any case |
| page-6 | Back stayed on a dead monitor's address | The page came from the cache, and had nobody to ask for the other addresses | They are kept in the browser's storage. They name their cluster, so old ones are harmless |
| page-7 | An old count stayed, with no error | The page stopped loading 15 s after the last change, even if no load had succeeded | It stops only after one has |
| page-8 | A download of a deleted report did nothing | The failure was not caught | It is shown |
| page-9 | An entity that moved had all its events under one node | One lane for each actor | One for each actor and node, as in the Mermaid export |
| page-10 | 29 violated against 15 reports | Not a wrong count: both events of a concurrent pair are triggers, and share one report | The table says so |

Of page-11, red bars are now drawn over amber ones, `#//` shows the reports, bars are no tab stops, "Time shown" keeps the focus, and the button for news waits
to be pressed. Deleting one report greyed all earlier time for every rule, since the ledger kept one `deletedThrough`. Format 4 also keeps `Deletions`, a time for each rule.
What an earlier format deleted counts for every rule, and so does everything once over 1,000 names have piled up. `DeletionsTest` has both.

For page-6, a browser that has dropped the page from its cache shows its own error, which no page can mend.

The test of page-5 was first written over an existing `ElectionTest`, which dropped six tests of the ledger until an examination noticed. They are now `MajorityTest`.

**Cost.** With the fleet off, the chart shows no green at all, since nothing says since when it has been off.
A true loss of the majority is named 3.5 s later than before.

**Test.** `web/test/truth.js`, and for page-5 and page-6 `web/test/page.test.js`. A browser cannot make an election slow,
so its test of page-5 may pass without the fix; `ElectionTest` has the decision.
