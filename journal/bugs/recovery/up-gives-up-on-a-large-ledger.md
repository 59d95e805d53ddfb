# `up` gave up after 3 minutes, however large the ledger

**Found by** a search for fixed times for work that grows with the data.

**How it showed.** By reading: a monitor reads its whole ledger at each start, and copies it at an upgrade. With 2.1 GB that took a minute. Beyond 3 minutes `up` would fail, though the monitors went on.

**Fix.** Only the time counts in which no monitor says that it is starting, catching up or taking another's data. Every 30 s, and when it does give up, `up` gives each monitor's reason.

**Cost.** If a monitor hangs in one of those states, `up` waits until it is interrupted.

**Test.** `StartPatienceTest`. No real start of over 3 minutes was run.
