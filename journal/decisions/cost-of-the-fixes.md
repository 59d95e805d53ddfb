# What the fixes cost

**A dead node leaves more unchecked than in 0.2.0: 7% of a minute's triggers against 4.5%, and 15% if nobody runs `nodes gone`. A healthy simulated run still has no gap.
The monitors probably spend more on a message.**

In each comparison f7636bf9 (0.2.0) and a later commit ran in turn, three times each, on one 32-core AMD EPYC virtual machine that ran nothing else. Each cell has the three runs in order.

## Gaps

These four ran side by side, each on 8 cores and its own ports. The simulator sends 150,000 messages a second from 40 nodes, which makes 2.2 million triggers. Real Pekko makes 149,000.

```sh
cp -r lab/audit lab/audit-alone
sed -i '/"nodes", "gone"/d' lab/audit-alone/audit/application.py
taskset -c 0-7 lab/audit/run suite healthy --keep --port 11000 &
taskset -c 8-15 lab/audit/run suite node-killed --keep --port 11100 &
taskset -c 16-23 lab/audit-alone/run suite node-killed --keep --port 11200 &
PORT=11300 taskset -c 24-31 lab/check pekko-reference &
wait
```

The load and the death are the same for both commits. Only the later `node-killed` runs `nodes gone`, once the node is silent, and its simulator tells every live node of the removal, where the earlier told two.
The copy leaves `nodes gone` out, so for f7636bf9 it is the same scenario again.

| Run | Measure | f7636bf9 | 8fd73eeb |
|---|---|---|---|
| `healthy` | Triggers under a gap | 0; 0; 0 | 0; 0; 0 |
| | The longest delay, in s | 3.2; 3.4; 2.8 | 6.0; 5.0; 3.9 |
| `node-killed` | Triggers under a gap | 4.54%; 4.51%; 4.52% | 7.34%; 6.96%; 7.00% |
| | Violations reported | 290 of 430; 287 of 428; 291 of 431 | 279 of 424; 283 of 425; 283 of 426 |
| | Unchecked triggers that are not exempt. The limit is about 2,095 and 2,040 | 2,198; 1,970; 2,023 | 2,175; 2,019; 2,492 |
| | Planted violations reported, of 4 in flows in flight | 4; 4; 4 | 3; 3; 3 |
| | Those in later flows, in each run | 129 of 137 | 128 of 136 |
| | Of [the four limits](../../lab/verifier/README.md#a-dead-node), those kept | 2; 3; 3 | 1; 2; 1 |
| Without `nodes gone` | Triggers under a gap | 4.51%; 4.54%; 4.54% | 15.22%; 15.19%; 15.20% |
| | Violations reported | 288 of 427; 283 of 425; 286 of 428 | 283 of 431; 283 of 427; 283 of 430 |
| | Unchecked triggers that are not exempt | 2,000; 2,349; 2,243 | 218,694; 216,197; 215,931 |
| | Planted violations reported, of 4 in flows in flight | 4; 4; 4 | 3; 3; 3 |
| | Those of 137 in later flows | 129; 129; 129 | 125; 125; 125 |
| `pekko-reference` | Triggers under a gap, all behind the stream | 10; 10; 10 | 10; 10; 10 |
| | False links, and as many short chains | 0; 0; 0 | **16; 16; 16** |

No run had a false report, a silent miss or a late one, and no simulated run had a false link. `node-killed` fails on both commits.
Without `nodes gone` the later commit also breaks `gaps-close` and `new-keys-are-checked`.
Two rules, `billed-as-debited` and `picked-up`, have at least 97% of the unchecked triggers after a death, so the number of reports hardly falls.
[The removal that is no end](../bugs/order/leads-1-removal-is-no-end.md) and [the withdrawn assumption](../bugs/order/K6a-single-incarnation.md) are the changes that bear on this. We did not measure each alone.

The false links fail `pekko-reference`. They were a regression, which 1447f4fd is to fix; these runs are from before it.
The first round's machine stalled: the simulator fell up to 3.0 s behind with the earlier commit and 5.2 s with the later, against 0.6 s in the other rounds.

## Speed

```sh
bench/run agent-cost --runs 3 --warm-up 2 --width 4 --case MESSAGE,TYPED,PERSISTENT,CALLBACK,ASK
MEMORY=3g bench/monitors 500000 100 30
```

There were two comparisons, each on a machine of its own. Compare a commit only with the column to its left.

| Measure | f7636bf9 | 702bea30 | f7636bf9 again | a72a1e80 |
|---|---|---|---|---|
| Thousands of messages a monitor core-second | 162; 239; 201 | 204; 198; 212 | 180; 241; 258 | 206; 164; 175 |
| Of that work, nanoseconds a message on threads outside the pipeline | 504; 400; 476 | 733; 800; 748 | 446; 400; 383 | 769; 942; 933 |
| Gaps in those runs | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| The p99 of a report's delay, in ms | 801; 803; 830 | 821; 825; 848 | 846; 829; 827 | 857; 873; 884 |
| Nanoseconds that the agent adds to a classic message | 181; 303; 418 | 373; 137; 259 | 500; 397; 389 | 359; 404; 416 |
| To a typed one | 415; 430; 272 | 346; 375; 317 | 408; 355; 406 | 469; 389; 501 |
| To a persistent actor's | 456; 291; 329 | 559; 448; 216 | 346; 153; 283 | 495; 578; 280 |
| To a callback | 123; 66; 96 | 174; 169; 179 | 124; 132; 124 | 107; 198; 107 |
| To an ask | 1,109; 706; 1,154 | 1,700; 1,660; 2,025 | 1,444; 1,608; 558 | 948; 1,794; 687 |
| Bytes that it adds to a message, a callback and an ask | 17, 33 and 418 | 17, 109 and 563 | 17, 33 and 418 | 17, 109 and 563 |
| JVMs of 45 that did not ship every record | 0 | 1 | 0 | 2 |

**The monitors.** The second comparison's median falls by 28%, from 241,000 to 175,000, and the first one's does not fall. The ranges overlap in both, so the size of the cost is not known.
The threads outside the pipeline take 270 to 530 ns more by the medians, with no overlap in either. We did not look for what they now do.

**The agent.** A callback and an ask allocate more. The first comparison had them about 80 and 600 ns slower, with no overlap, but the second did not repeat that: all its ranges overlap.
Three runs are too few to tell such a difference on these machines.

**Records not shipped.** The output does not say whether those three JVMs declared their loss. In 45 more JVMs of 0.5.0, on crowded cores, three were counted so.
Each had declared a loss, and none had fewer records than the benchmark expects. Its count has a fifth to spare, so it would not show a small loss.
