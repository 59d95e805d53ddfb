# relay-4: once sharding buffers a command, rules on the sends of its fields' types give only suspects

**Found by** the test of the agent's fixes for routers, tasks and calls.

**How it showed.** None of 12 violations was reported, not even 12 s after the last buffering. At 2ae7202a all were.

**Cause,** read from the code. `Omissions.heldBack` takes each buffered message for an envelope. That is not taken back when the extractor leaves it whole.

It is open, and no fix has been tried. `lab/finds/run relay-4` shows it.
