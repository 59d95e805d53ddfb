# Without TLS, a crowd of agents locked each other out

The examination of overload found stress-2: of 600 agents, 221 connected, and then no more.

Without TLS, each new connection waits while its owner is looked up in `/proc/net`. That took 28 ms each, on one thread, and six times as long for a connection that had been
closed meanwhile. An agent gives up after 1.2 s and comes again, so the queue grew faster than it drained.

The cost is the kernel's walk through its table, however many rows are wanted. `ClientLookUps` now looks up all the connections that wait in one go, so none waits for more than two such look-ups.
A cache of the last reading was the first idea. It would have had to read both tables to their ends every time, which doubles the wait of a lone connection.

`ClientLookUpsTest` shows the sharing, on real sockets. In the script, all 600 were connected after 17 s. The HTTP and ledger ports still look up one at a time, on threads of their own.
