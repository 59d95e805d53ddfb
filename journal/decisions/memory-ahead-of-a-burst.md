# Taking memory ahead of a burst

## The problem

`bench/burst 10` passed on 32 cores, but `bench/burst 5` failed as the first run on the same new virtual machine, with 77% under a gap. 22% of all processor time was in the kernel.
The first touch of a page goes to the host, and a burst fills gigabytes of heap that were never used. On another machine the collector's pauses were either 12 ms or 80, for the same work; we take that for the same cause.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| `-XX:+AlwaysPreTouch` | At 1 to 4 s a gigabyte it delays each restart, and five idle local monitors would take all their heaps |
| Allocate large arrays, and drop them | The heap looks full meanwhile, to the collector and to the engine |
| **A thread touches the heap's addresses, as far as the load calls for** | It needs the JDK's internal `Unsafe`, and a heap that never shrinks |

The touch is a compare-and-set of 0 with 0, which changes nothing whatever else writes there. A plain read would only map the shared page of zeros.
`HeapPages` does nothing unless the collector is G1, the whole heap is committed, and `MaxHeapFreeRatio` is 100.

About 85 bytes of heap stayed for each message, so a tenfold burst of 30 s needs about 30 kB for each message a second. The log's memory and the state get a sixteenth of that each.
That left out the young generation and garbage, so it was later raised to 45 kB, and its limit from 80% of the heap to all of it. The figures below are from before.
It is now 75 kB, for the shares of two monitors that die in the burst, and the log's memory gets a quarter: see [ten machines](the-burst-on-ten-machines.md).
The file for indexes is not grown ahead: it would take disk space, and most monitors never use it.

## What it gained

With it, `bench/burst 5` passed as the first run on a new virtual machine, with a p99 of 1.9 s. That is one run, and the build also had changes to overload and to the engine.

## What it costs

One monitor with a heap of 5 GB, at 300,000 messages a second, was at 5.0 GB resident within 35 s. The thread took 0.37 of a core over the last 15 s of that.
It waits while checking is late. It is paid once, but a short run's whole processor time divided by its messages gets worse.

Five monitors that kept up with a flood on 8 full cores spent up to 1.8 of them on it. So it now also waits while the monitor's load is 60% or more. What that gains was not measured.
