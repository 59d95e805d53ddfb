# Crossings under other programs

## The problem

The hooks had been tried on one pair of services. So two other programs ran against PostgreSQL, a Kafka broker and a monitor, each in one JVM, with one `preceded by` rule.
One had 34 kinds of reader, each with two correct flows and two races. The other had 52 kinds of streamed or redirected call, with `link-hosts`.

## What was wrong

| Case | Before | After |
|---|---|---|
| A streamed body reaches Pekko HTTP along with its headers | False reports, some with no assumption | Suspects |
| A later chunk to or from Play's server, or from its client | False reports that assumed `no outside order` | Suspects |
| A periodic task, or a thread in its first second, takes a Kafka record from the application's queue | The same | Holds |
| A body's callback in the JDK's client, after a linked redirect to an unlisted host | A suspect | Holds |

**The body with its headers.** The stamp said that more would follow, and the agent waited for those parts. But Pekko HTTP makes a fixed entity of a body that is all there.
Asking each library whether its body has come was one way. Instead, any HTTP read with such a stamp is an entrance too, which also fits a proxy that holds the headers back.
`CallsIT` could not see the bug: it took linked reads for entrances, unlike the engine. The new scenes passed until that was corrected.

**The queue.** A read at every `value()` would also cover actors. But an actor that was sent the record would then be linked straight to the write,
and `through` would skip the actors in between. So only a task reads that was set up before the record's first read, since its set-up cannot have brought the record.
An actor or a stream that drains such a queue is still reported, with the assumption named.
`lab/services/awkward own-queue` had 49 wrong verdicts of 60, silent misses among them, and now has none.

## Races with no report

`lab/services/run projection` and `outbox` report 34 to 36 of 40. The stream reads shipment 8's capture and then shipment 11's request.
Both have one dock, and if 11 gets there first, the dock follows 8's capture when it releases 8. That is a true order.
In one run of each, the services' own logs gave just the unreported shipments so: 8 and 9, and 2 and 3.

A race also had no report where the reader had been handed a later record first: behind `Sink.seq`, `groupedWithin` or a transaction's commit,
after a look at the last record of a partition's list, and with `atMostOnceSource`, whose own `mapAsync` pulls one record ahead. The contract orders all of these.

## What held

- Queries by persistence id and by tag, live and current, and two journals with one persistence id.
- The connector's committable, partitioned, transactional and restarting sources, and its committing and transactional sinks.
- Loops that read only a key or a header, or hand records to a pool, an actor or a parallel stream.
- Nine malformed or forged stamps, on the servers of Pekko HTTP, Play and the JDK. Pekko HTTP resets the connection for one that is not UTF-8, with no agent too.
- No stamp reached the unlisted host of a redirect. A search of the monitor's files for plain text found no key, value, header, query, body or hashed persistence id.
