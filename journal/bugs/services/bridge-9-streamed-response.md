# The chunks that Play's client streamed were no entrances (bridge-9)

**Found by** the test of the connectors. With `stream()`, all 60 verdicts were wrong, with no gap.

**Cause.** The chunks go to a publisher, past the hooked `handleRead`.

**Fix.** The publisher holds its call, and each chunk, end or failure that it hands on is one of the call's callbacks. A hook on `channelRead` would miss the chunks that wait for demand.

**Cost.** As for a response that is not streamed: up to four records for each chunk.

**Test.** `CallsIT`: `play-streamed`.
