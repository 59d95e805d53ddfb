# `causeline spool` kept a dead node's files from the agents that could ship them

The test of the operator's tools found admin-14. After all the monitors that the command knew had been replaced, a killed node stayed silent, although its successor knew the new ones.

The command held the files' locks for as long as it kept trying, and never learnt an address.

A finder that reaches no monitor now warns once, and lets go for 2 s between attempts. It also keeps the members that any welcome names.
It has no connection between two dead nodes, so if all its monitors are replaced in that time, it must be restarted. Its warning names the address that fails.

The script now ends with the node gone. The combinations in `DeadNodeSearchTest` with the monitors down need the first finder to let go.
