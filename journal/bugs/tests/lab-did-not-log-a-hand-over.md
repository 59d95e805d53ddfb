# The lab did not log what a hand-over does

## What happened

In [a rolling deploy of a hundred JVMs](../../decisions/proof-runs.md), `verify` counted 2,133 false links. Each that it printed was "the log has no such event", of two kinds:

- a message that a shard region dropped during a hand-over, which a report shows to say how far a request got;
- the signal by which sharding stops an entity, which a report shows before that entity's stop.

The watcher's file had 1,161 reports with the first and 1,086 with the second. Pekko's own log named the drops. So the reports were right, and the ground truth lacked the events.
Reports have shown them only since they [say why](../../decisions/saying-why.md), and no rolling deploy had been verified since.

## The fix

Letting the verifier pass over such events would have left them unchecked. The application logs them instead: a listener writes each lost message with its send, and an entity that did not stop itself writes a signal before its stop.
`lab/check pekko-rolling` is the test.
