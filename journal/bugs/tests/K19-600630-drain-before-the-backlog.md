# The simulation timed a backlog's drain before the backlog had come (K19-600630)

**Found by** the simulation's `BACKLOG`, in seeds 600630, 9100360, 9100400 and 170200000120. They missed "90% of the spare capacity" by 0.1 s.

**Wrong guess.** The linkers showed 91% busy, so I blamed the 20 slices that are asked for ahead. With 60, three of the four failed at the very same moments. A load is capped at 100%, so its mean is too low.

**Cause.** The deadline was worked out when the cut healed. An agent finds out only by its timeout of 1.5 s that its connection is dead, and until then no monitor has its backlog, while the lag grows.
With 6% to spare, that one second takes 16 s to work off.

**Fix,** in the test. The drain is timed from when all agents have a monitor again, and that must be within 3 s. Its rate and slack are as they were. All four seeds then pass, with the monitors unchanged.
