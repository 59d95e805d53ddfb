# keep-5: a full disk or a damaged note hides a run that never joined

**Found by** the test of backups, upgrades and spools, on real monitors.

**How it showed.** Two JVMs reached no monitor, and broke a rule. The disk of the `spool` folder was full only while the first started. One bit of the second's note was flipped. A third JVM with that folder joined, and gave no warning. Neither run had a gap. With a sound disk, both had.

**Cause,** read from the code. `SpoolFolder.noteUnheard` tries once, and `keep` tries again only for a node that has joined. `UnheardRuns.search` passes over a note that fails its checksum.

**It is open.** `lab/finds/keep/keep-5-lost-note-hides-a-run.py` shows it.
