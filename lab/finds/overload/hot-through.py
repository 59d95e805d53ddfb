"""stress-3: one `through` clause on a skewed key stops the checking of all rules, for tens of seconds at a time.

It needs 5 cores and two minutes. There is no fault and no burst. CONTROL=1 leaves `through Dock` out.
"""

import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, give_up, say
from harness.setups.overload import LoadedCluster, rules

RULE = """
rule truck-steps {
  when Dock sends DockRelease(truck: t, shipment: s) where s %% 100 > 0
  must be followed by Truck(t) sends Confirm(truck: t) within 5 steps
}

rule truck-requested {
  when Truck sends Confirm(truck: t)
  must be preceded by Shipment sends RequestRelease(truck: t) %s within 20s
}
""" % (
    "" if CONTROL else "through Dock"
)

with LoadedCluster(3) as cluster:
    cluster.up()
    sim = cluster.sim(
        "--rate 60000 --ramp 10 --seconds 40 --bug-rate 0.01", rules("paid-release") + RULE
    )
    lags = [0]

    def ended():
        lags.extend(
            monitor["figures"].get("lagMs", 0) / 1000
            for monitor in cluster.status.get("monitors", ())
        )
        return sim.poll() is not None

    cluster.follow(ended)
    cluster.achieved().get("heldRate") or give_up("the simulator did not hold its rate")
    time.sleep(10)
    cluster.reasons()
    verdict = cluster.verify()
    other = next(rule for rule in verdict["rules"] if rule["name"] == "paid-release")
    say({word: verdict[word] for word in ("missed", "false", "late")}, other)
    print(
        "Longest lag: %.1f s. Triggers of the other rule under a gap: %d of %d"
        % (max(lags), other["unchecked"], other["triggers"])
    )
    sys.exit(1 if other["unchecked"] > other["triggers"] / 100 else 0)
