# Every tape began with five seconds of gaps

A node says which of the rules' names it has in its first batch, and then every 5 s. A tape leaves out the batches before its start, so for up to 5 s no absence was judged. That was 0.6 to 0.9% of a run's triggers, and five or six violations with no report, which alone kept `bench/surge` under 99%.

My first guess was that simulated nodes have no class path, and find a name only with its first message. But they claim every name.

A played node now says the names in its last idle batch. Old tapes need no change.
