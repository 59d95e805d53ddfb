# Limits on a monitor's sockets

## An error that cannot be survived

`ExitOnOutOfMemoryError` covers the heap only. When direct memory ran out in the periodic network task, Netty kept the error in the
task's future and never ran the task again: the process lived, with no heartbeats.

| Option | Verdict |
|---|---|
| Catch it and go on | The failed step may have been half done, in the log or in the middle of a stream |
| `System.exit` | The shutdown hook waits for the thread that failed |
| Log and halt | Chosen. A crash is a fault that the cluster is already tested for |

With `-XX:MaxDirectMemorySize=12m`, a real monitor now logs the error and exits with 3.

Halting made a lesser mismatch serious. While a handshake waits for its thread, Netty's TLS handler keeps all that arrives, so a
sender with no certificate could have ended a monitor. Closing after 64 KiB would cut honest monitors, which send batches right
behind their certificate, so reading pauses instead. Turning off `autoRead` is not enough: the handler asks for reads itself.

## Slow frames

One 20 s timer behind the frame decoder cut a large frame whose bytes were flowing. The same timer in front lets a byte every 19 s hold
4 MiB for ever. A minimum rate needs a handler of our own. Two of Netty's timers need none: 20 s for bytes and 5 minutes for a frame.
Agents and monitors leave a link that is so slow after 1.2 to 6 s anyway, so this matters little in practice.

## Readers

240 clients each asked one monitor three times for 500 reports. Five monitors shared three cores, and each row is one run.

| | Answered | 503 | That monitor's ledger |
|---|---|---|---|
| Jetty's 250 threads | 569 in 28 s | 151 | Not ready for stretches |
| Eight at once, 2 s of patience | 109 in 11 s | 611 | Ready throughout |

A smaller thread pool would not do, since 100 followers each hold a thread. Jetty's `QoSHandler` holds its permit until the answer is
sent, so eight slow readers would shut out the rest.

## What running the deployment files showed

Five network namespaces stood in for machines, each with a read-only Debian 12 tree and an unprivileged user.

| Found | Before | After |
|---|---|---|
| Debian maps a machine's own name to 127.0.1.1 | The unit listened on loopback, and no cluster formed | `--bind` |
| The JDK and gRPC cache addresses for 30 s | A monitor at a new IP address caught up in 32 s | 2.5 s |
| gRPC logs a stack trace for each name that does not resolve | 17,043 lines in about 35 s | 163 in a like run |
