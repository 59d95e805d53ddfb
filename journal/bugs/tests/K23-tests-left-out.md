# K23: tests were left out of CI

**Found in** the project's own records. To fit 15 minutes on two cores, `.ci/run` had dropped `DemoIT`, `RollingIT`, `FootprintIT` and 40 of 60 simulation seeds, and nothing in the build
showed the audit's failing scenarios.

**Fix.** `.ci/run` runs all of `mvn verify`. The failing seeds and scenarios are in `lab/finds/by-hand.tsv`, and `lab/finds/open.txt` marks them as expected to fail.

**A trap.** A change to the simulation's models gives its seeds other meanings. Five of the seven seeds of K17 and K19 passed after such changes, which shows no fix, so they stay on the list.

**Cost.** CI takes longer: 20 minutes on three busy cores.
