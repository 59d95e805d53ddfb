# The recorder's spool and its monitor

**Off the heap.** Batches stay in a fixed circular buffer to be sent again to the next monitor. On the heap they would live just
long enough to be promoted, and the application's collector would pay for them. The buffer drops whole epochs, since a stream
can be read only from an epoch's start. At 500,000 records a second a 2 s epoch would fill much of it, so an epoch also ends at a
quarter of the buffer.

**A drop needs no notice.** The monitor sees the batch numbers jump, and the next header bounds the time that is missing. One
thing would have been lost that way: a notice that a peer had no agent, which concerns more than this node. It is said again.

**The file is written only when monitors are slow.** Mapping the buffer to a file would have given recovery after a kill for no
code at all. We did not build it: a thread that waits on a mapped page cannot reach a safepoint, so a slow disk would pause the
whole application. Instead the sender appends batches to a file once more than three are unacknowledged, and empties it
afterwards. What a kill loses is the ring's contents and the batches in flight, and the node's death is a gap anyway.

**A lock says who is dead.** Each JVM locks its file, and the kernel lifts the lock when it dies. Any agent that shares the
folder looks every 2 s, sends on what it finds, and tells the monitors that the node is gone, which closes its gap with no
operator. The file gets its name only after it is locked, or a neighbour could take a starting node for a dead one.

**Choosing a monitor.** Node ids are consecutive, so `id mod monitors` spreads nodes evenly with no redirect in the protocol.
An agent leaves a monitor after 1.2 s of silence or 1.5 s with no acknowledgement, which also catches one that answers pings
but is cut off from its peers. The limits grow with each round of failures, so that an overloaded machine can still finish a
handshake. It tries its own monitor again after 20 s, then less often, on a second connection. At first it hung up before it tried.
Behind NAT, where the monitors' own names lead nowhere, five dead names then cost 6 s of silence each time. Until one of those names has
worked, every other attempt after a failure is also at a configured address.
