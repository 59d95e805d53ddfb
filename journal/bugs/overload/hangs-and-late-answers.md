# Hangs, leaks and late answers that were on record

**Found by** a reading of the journal and the manual for bugs that had no test. [load-2s](../ledger/load-2-leader-waits-for-a-read.md) is fixed. These are the others.

| Id | What | Outcome |
|---|---|---|
| fleet-growth | A suspected leak under churn | Not seen. The script ran whole, on crowded cores: the heaps grew by at most 1.4% in the last ten minutes, and the ledger's other keys by 1 kB. No violation was late, false or missed |
| noted-58 | Rules give way beside idle cores | Fixed for a slow network, as with messages that take 700 ms. `Pacing` took slow answers for busy monitors. An answer is now slow only beyond twice the quickest of the last minute, and where even that takes 0.5 s, a long wait blames no rule. Searches that need over five such rounds still end under a gap, which now says that they took too long. Heartbeats were not used, since their load leaves out the archive's thread |
| noted-56 | Two deaths in a burst make the rest skip | Open. With small checkpoints the simulation did not skip, at 50, 65 or 80% load (`OverloadTest`). With 150 MB of state a checkpoint is put off for 13 s, which is more than a takeover may replay. Its test shows only that |
| feared-fall (rest) | Large searches near a loss | Open, with no test. One truck with 100 and with 1,000 releases after a loss showed no steep growth, so that test was dropped |
| turn-2 | A starved monitor is slow to return | Open. The script failed once, at a load of over three threads for each core. One monitor logged its first line some 25 s after its start, and the two took 38 and 33 s more to rejoin the ledger. Both did, so this run had no hang. Why rejoining takes so long was not traced |
| noted-54 | One clock error holds `checkedThrough` back | No broken promise, by the code. The margin is at most 1 s, which `Timing` allows for. A trigger that looks back over that moment waits as long, so a smaller margin would vouch for it too soon |
| noted-51, noted-53 | A muted group delays an alert, and a story pauses under overload | The manual promises just that |
| noted-49 | Late answers on starved machines | Open. Five monitors that ran for a twentieth of 40 s had a `checkedThrough` that was 43 s old, against 1 s. Even a gap needs a majority that runs. No fix was tried |
| noted-50 | Late answers in an upgrade | Open. With two monitors upgraded and the third stopped for 15 s, it was 17 s old, against 0 s within one release. Monitors of two formats would have to work together, since neither two are a majority. One fix was tried in the simulation: a monitor shows the overdue gap with no majority. With three down for 15 s, the longest wait fell from 15.4 to 8.4 s. But two that were only cut off then put a gap over time that the other three had shown as healthy, and an upgraded pair cannot tell the two cases apart |
| noted-52 | A reader of `changes` falls behind in a flood | Not tried. The manual says to use `stream`, which proves only its first page current |
