# rest-1: a monitor that was slow stayed out for two minutes

**Found by** the seeded simulation, seed 8308535.

**How it showed.** Three monitors of an idle cluster were very slow, and one stayed so for 7 s. It was taken out, and had no share 12 s later, when the simulation wants all five at work.
No answer was wrong or late, and the slow time had no gap.

**Cause.** A slow monitor rests for 4 s if the others are idle, and for 2 minutes if three were lately under load. A load is measured over 2 s, so on their way to saturation the three slow ones looked loaded.
The first guess was that the rest is simply too long.

**Fix.** A long rest ends if, from its 4th to its 10th second, checking is up to date and the others have been idle for 5 s, though they carry its share. From the fifth rest on it does not.

**Not chosen.** Leaving out of the count the workers that were lately saturated. That count also says how soon a worker is taken out, and a hiccup under real load would then move partitions.

**Tests.** Two cases of `StaffingTest`, of which the first was seen failing, and `lab/finds/run rest-1`.

**Cost.** A weak machine is tried again sooner if the load ends just as it is taken out.
