# After a takeover, a search waited for the whole backlog

## What happened

In `bench/surge/two-killed`, 44 keys of `billed-as-debited` got the gap `a search for this key took too long`. Each made its partition judge the whole backlog again: 33 late passes, just when the monitors had no time.

## The cause

A search forward in time needs each slice's index, and those of the dead monitors' slices must be made again. A slice's owner first gave its linkers to the slices that wait for their cells, and then to questions. In a backlog no linker was ever left.
With skips that did not show, since a skip ended the backlog.

## The fix

When both wait, they take turns. `LinkerTurnsTest` fails without that: the answer comes after all 20 slices of the backlog.

Putting questions first was rejected: one search over a window of 30 s would stop the present for seconds.
