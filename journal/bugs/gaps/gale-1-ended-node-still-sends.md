# Correct flows through a node that was wrongly ended are reported (gale-1)

**Found by** the test of random faults, in which an operator ended nodes that were only cut off.

**How it showed.** A node's agent was paused, and `nodes gone` ended it. Twenty orders then passed through that JVM, and its agent returned. All were reported for the lack of their payment, with no assumption, in 2 of 2 runs. Without `nodes gone` none was.
The random run had seven false reports, of `caused by`, `cause`, `through` and `unless`. One was stored 65 s after the JVM had joined again and declared that time lost.

**Cause.** The node's loss ends when it is declared gone. A receive whose send is not found then gives no doubt, though it shows that the JVM runs. The JVM's next node declares that time lost, but only after the verdicts. This was read from the code.

**State.** Open. No fix has been tried. `lab/finds/run gale-1` shows it.
