# A member that gained a vote never merged

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** A returned member without a vote took a dead voter's. It wrote `unmerged-N`, and the file stayed there with its 18 reports.

**Cause.** The merge looked for files only after the monitor had been not ready, and such a member stays ready.

**Fix.** `Merger` looks each second, whatever the monitor's state was. It still reads the files that 0.8.0 has left (`OldUnmerged`).

**Tests.** `GivenUpTest`, and `lab/finds/run monitor-that-gains-a-vote-never-merges`. **Cost.** Two listings of a small folder a second.
