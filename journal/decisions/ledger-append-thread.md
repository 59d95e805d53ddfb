# Appends have a thread of their own

Covers ratis-1, and two smaller mismatches that the same reading found.

**Problem.** [To save processor time](ledger-cost.md), appends ran on the ledger's only network thread, in the belief that they never block. In Ratis 3.3.0 an append takes the server's lock, which a vote holds while it syncs, and itself syncs in a new term.
With one append held, another call to that monitor had no answer in 20 s (`SlowFollowerTest.answersOtherCallsWhileAnAppendWaits`).

**Fix.** One thread runs all appends, so they stay in the order that the network's thread gave them. The shared pool would let those of two leaders run side by side. The cost is one more waking for each append, which was not measured.
Whether this bears on load-2s was not tested.

**A leader's pause.** The setting that shortens the wait after a lost majority to 1.5 s is also the pause after which a leader resigns. It stays, since the others have begun an election by then, and its comment says so.

**The clock at boot.** `time-sync.target` waits for nothing unless a waiting service is enabled. Asking for `systemd-time-wait-sync.service` was the first idea, but that has no time limit, so a monitor with no time server would never start.
The unit runs the same program for at most 30 s, and only in the first two minutes after a boot, so that restarts stay quick. It has not run under systemd.
