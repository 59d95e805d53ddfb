# Keeping other users out of a local cluster

## The problem

`up` listened on loopback with no credentials, and loopback is open to every user of a machine. Plain curl, run as another user,
installed a rule. A rule reads private fields and calls methods in the application, so this was more than a leak. The README's
folder, `/tmp/causeline`, could also be made first by someone else, and the application loads its agent from there.

The owner's documented commands, plain curl and the browser had to go on working unchanged.

## Options

| Option | Why not |
|---|---|
| TLS by default | curl needs three more options, and the printed web address stops working |
| A token for HTTP, TLS for the rest | The same for curl. Agent flags that people have saved would stop working |
| Unix sockets | Browsers and Ratis cannot use them |
| **Look up the user of the other end in `/proc/net/tcp`** | Chosen. It needs Linux, as the monitors already do |

## What we got wrong first

- **Checking only clients is half of it.** After `down`, the application keeps dialling the old port. Another user's `up` can take that
  port by chance, and the agent would run its rules. So agents, commands and monitors also check who listens.
- **A closed socket can be listed as root's.** A client could write its request and close before the look-up. A row counts only
  while it has an inode.
- **A server's end has no inode until it is accepted**, so a client looks at the listener's row.
- **We guessed a millisecond for a look-up.** The kernel walks its whole hash table, however few sockets there are.

| Mean of 100 look-ups, on a busy 32-core machine | Client | Listener |
|---|---|---|
| Both tables read to the end | 19 ms | 10 ms |
| Stop at the row; read listeners, which come first, a row at a time | 5 ms | 3 ms |

Netlink would find one socket directly, but JDK 17 cannot open it without native code. So a look-up is made once a connection, and
off the monitor's network thread.

## What remains

Ratis and the JDK's HTTP client hide their sockets, so there the listener is checked before a request, and not on the connection.
The ledger at first checked only a peer that had been silent for half a second, and now [checks each connection](../bugs/security/K21-port-taken-at-once.md). 
