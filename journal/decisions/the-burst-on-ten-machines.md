# The tenfold burst on machines with disks of their own

## The questions

They were written before the runs.

1. **Do ten monitors of 8 cores carry the burst while two lose power?** On one machine five monitors share a disk that takes about 1 GB a second, and three survivors have a quarter of the cores to spare at best. Users give each monitor a machine.
   Ten are the fewest with which the burst's goal was set. The load is a tape, since live simulators starved last time.
2. **Where does a takeover's time go at full size?** At a tenth of the size it takes 7 s and all is well, since slices are ten times smaller there. At full size it never catches up.
