# connectors-12 and connectors-15: a search missed its value, and `reports` was out of order

**Found by** the second examination of the clients and connectors, connectors-12 and connectors-15.

**How it showed.** `--key` found nothing for `12.50`, `100.0`, `0.0000005` or a text of 322 characters. A report that had grown was printed last by plain `reports`.

**Cause.** The indexes hold values in their normal form, and the search looked up the text as given. Plain `reports` read the feed, which is in the order of changes.

**Fix.** `SearchIndexes` looks up the normal form of the text, and also that of the number or time which it spells. An actor's id is treated alike.
The index spells the number 1.1 and the text "1.1" the same, so a report that only the second look-up finds is read and checked:
`reports delete --key 1.10` must not delete version "1.1". `007` stays text, as it does in a rule.

A search can now run from the earliest (`order=earliest`), and plain `reports` uses that. Sorting in the command would have held every chain in memory.

**Cost.** A search by a decimal reads each report that it finds twice. A hashed value is still found only by its hash.

**Test.** Two tests in `ApiTest`, and `lab/finds/run connectors-12 connectors-15`.
