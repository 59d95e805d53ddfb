# Linking calls by a header

**Problem.** Without a link, each verdict that hangs on a call is a suspect: 40 of 40 in a correct run of the two services. With `link-hosts` there is none, also under `through`, and all 40 races are reports.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What makes a stamp valid | An HMAC under the hash key, which all agents have and no monitor needs | The cluster's tag, as on Artery: whoever has seen one header could name any record, and so forge an order |
| What is signed | The stamp, the cluster, and for a response its request's id | The stamp alone: an echo or a cache would pass for this call's answer, and the real exit would no longer be tried |
| Patterns | A host, `*.DOMAIN` or `*` | Any glob: `10.0.*` fits `10.0.example.com` |
| Where the JDK's client gets it | Among the system's headers of each attempt | On a copy of the request, as first planned: the client repeats the user's headers after a redirect |
| A response of a flow | No stamp | One from the route leaves out what later stages wait for. One from the interpreter is after all earlier requests of the connection, which hides races |
| The parts after the headers | Entrances, unless the stamp says that the body was fixed | Always linked: a server may send its headers first and its answer later, as the lab's `chunked` does |

**The header is taken out on arrival.** A gateway that copied it on would link the next server to the first client. That read would be no entrance, so the gateway's own order would be lost.

**A wrong guess.** A flow's stamp is taken out by the parser, and a function's by its wrapper. The request that upgrades to HTTP/2 reaches its function on another thread, and lost its stamp: 1 suspect in 10.
We then marked the connection when its protocol switch is made. But the listener's actor makes that, so the mark is now set at the first bytes.

**Not measured.** What the signature and the header add to a call.

## One failure of the check

`LINK=1 lab/calls/run libraries` failed once, on a crowded machine. For every pair of libraries, the first five or six races had their reports and the rest had nothing. It did not print its gaps then.

| Trial | Result |
|---|---|
| Seven runs on one or two cores, at a load average of 230 to 580 | All passed |
| The caller's agent's process is paused for 15 s, half-way through | The same picture, under the gap `shop fell silent`. All 140 races were reported by late checking, after the script had counted them |
| Twelve busy loops on the core of three senders in the idle class, eight times | No gap, so [giving way](giving-way.md) was not shown to starve one |

So a stall fits, and would have been under a gap. What stalled is not known.
