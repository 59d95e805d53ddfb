# K16: a restart of all five after three wall clocks were stepped (open, not reproduced)

**Found by** the audit on separate machines, where triggers then lay under gaps for minutes.

**What was tried.** `lab/finds/run K16` restarts five monitors under a running application, three of them with clocks an hour back. It passes: 30 of 30 violations from 40 to 70 s
after the restart were reported. With the clocks an hour ahead it passed too. Each ran once, with one violation a second, a window of 2 s, and not on f7636bf9.

So the script does not show the bug, and nothing was changed for it. The audit's run had a heavy load and windows of minutes, and its application's clocks were on other machines.
