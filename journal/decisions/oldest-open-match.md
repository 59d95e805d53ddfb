# How far back a gap must reach

## The problem

A gap names triggers by their time. When checking stalls, the violations at risk are those that settle during the stall, and for a
rule with a time window their triggers are at most that window older. Three reference rules have no time window: a match stays
open until the shipment's history ends, or until an actor has taken three steps. For those the gap reached back to the rule's
installation.

That was sound, and so looked harmless. The audit showed that it is not: after one power loss of all five monitors, a single
gap unchecked the whole run for those rules. On a cluster that has run for a month, one ten-second stall would void the month, and
would hide any real miss in it.

## Options

| Option | Why not |
|---|---|
| Let the engine issue the gap, since it knows its open matches | The engine is the part that is stalled, or has lost its state |
| Pass the oldest open match between monitors with their heartbeats | It is lost when all five stop, which is when it is needed |
| One time for all such rules | A match of three steps lasts milliseconds, and would get the gap of one that lasts a minute |
| Count open matches by second as they come and go | Five places add or remove one, and a miscount would be a silent miss |
| **Scan each acting partition every few seconds, and store the result with `checkedThrough`** | Chosen |

The stored time says that every earlier trigger has held, or has its report or its gap. That stays true for ever, so the ledger
keeps the maximum and needs no agreement on who said it. It travels behind the gaps that it vouches for, as `checkedThrough`
does. The scan is stale by its period, which only makes a gap a few seconds wider.

The same time mends a second fault that the audit found. A copy that had skipped part of the stream kept matches open that had long
been closed, and flagged them when it took over. It now knows that they were dealt with.

My first version also suppressed the suspect of a trigger that the same copy had flagged a moment earlier: flagged triggers do not
hold the time back, so it had already passed. An existing test caught it. The property test now also fails if a report's
trigger had been declared closed.

## What it does not do

A match that truly never ends, such as a shipment that is never delivered, holds its partition's time back for good. Gaps of that
rule then reach back to it.
