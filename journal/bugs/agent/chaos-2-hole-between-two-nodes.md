# A hole lay between a dead process's node and the next

The test of the whole cluster under faults found chaos-2. Around five deaths of an agent's process, 51 of 495 violations had neither a report nor a gap.

The new node declared no loss, since it took the old node's gap to reach its own start. But a neighbour had ended the old node a second earlier. `nodes gone` could do the same.

The segment now holds the time since which nothing was confirmed, and the new node always declares a loss from then. That rests on nobody's timing, and also covers a loss that the old node had declared and not delivered.
It does so even if no event was turned away, because events that were written to the ring after the death are dropped too.

`ShipperTest.aNewProcessDeclaresAllSinceTheLastOnesConfirmedBatches` fails without this. The script now has 0 of 484 without a report or a gap.
The cost is a second gap over the same time. If the process dies in an outage of the monitors, that gap reaches back to the outage's start, though the spool's records arrive later.
