# ops-6b: removing several monitors at once lost records

**Found by** reading what the [fix of ops-6](ops-6-replaced-together.md) had left, and then shown on real processes. The examination of the operator's tools showed it too, with five requests in a row, as shift-6.

**How it showed.** `monitors remove` was given for three of eight monitors at once. Five reports had cut chains, and a gap said that no monitor had kept some keys' events. None had failed.
Three commands in a row, about 3 s apart, lost nothing under that light load, since the others had fetched their copies by then.

**Cause.** A removal took effect at once, and a record has three holders.

**Fix.** The removal of a monitor that runs takes a turn at the leader, as a replacement does (`Removals`, `Succession`). It gets one only if no member has left since the copies were last whole.
A request waits 4 s for that, so that a client which goes by `steady` succeeds. Then the API answers 503, and the command asks again for as long as that takes. A monitor that does not run is removed at once.
Any member's leaving now counts, also if it was dead or had only just joined. Before, a replacement did not wait for the copies of those.

**Not chosen.** A check at the monitor that is asked. Changes that are sent within 0.4 s of each other all succeed, so only the leader can put them in order.

**Tests.** Two cases of `SuccessionTest`, and `lab/finds/run ops-6b shift-6`, which fail on 0.4.0.

**Cost.** Each removal after the first waits for a round of fetching, of 3 s or more. While checking is late nothing is fetched, and it waits until that is over or the monitor is stopped.
