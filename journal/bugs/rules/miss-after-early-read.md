# A step window that stayed open after an early read

Seed 140030022207 broke `when E(a) persists ... must cause W(0) sends C ... within 1 steps`, and got neither a report nor a gap.

A `persists` is recorded when the journal confirms it. In the shrunk case the write is at 67 ms, a query reads it at 76 ms, and W's
first step follows from that read at 78 ms, before the confirmation. Steps were counted from the confirmation. So W's second step
passed for its first, and since W then stayed idle, the window never closed.

`StepWindow` now counts from the earliest time at which a query may have read the event. That also ends the false report of seed
140030047841. The first guesses were wrong: witnesses, one-sided searches and agendas. The count began too late before those changes.
