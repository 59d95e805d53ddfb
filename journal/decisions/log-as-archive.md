# Could the log's bytes be the archive?

## The idea

Each holder writes a piece twice: to its log as it comes, and to its archive once the slice is linked. If the archive pointed into the log, the second copy would go. And if catalogs were merged only later, so would that work.

Before building either, we measured the most that each could gain. [A patch](../../experiments/log-as-archive/bounds.patch) lets an archive leave out its pieces, or never merge. **Such an archive is useless,** so these are bounds and no designs.

## Numbers

Five monitors of one cluster had different settings, under equal shares of the reference load, on ten cores. It is one run of 20 s, in ns a message.

| The archive | Its thread | `linking`, for the pace |
|---|---|---|
| As it is | 117 | 355 |
| Writes no piece | 70, 70 | 353, 351 |
| Merges no catalog | 88, 87 | 360, 351 |

Pieces are 28 of the 116 bytes that the monitors write for a message.

## Why neither was built

- **The pieces' 47 ns are 2% of the whole,** and part of them would come back. A log has its pieces in the order of their arrival, each with its legend. So the archive would be [a fifth larger](a-smaller-archive.md),
  a slice could no longer be read in one go, and the two could not expire apart.
- The disk was thought to be the burst's limit. But [the tenfold burst](the-tenfold-burst.md) now passes with these bytes.
- Merging later only moves its 30 ns, unless the slices expire first. Until then a search would read one catalog for each slice.

A monitor that has run for minutes also merges at two further levels, which [cost as much each](a-smaller-archive.md). No run of 95 s shows those.
