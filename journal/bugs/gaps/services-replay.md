# Deadlines that pass before a service has ever run have only suspects (open beyond a crossing)

**Found by** the run of every find.

**How it showed.** The docks first start 150 s after 20 payments, whose deadline is 30 s. All 20 stayed suspects, under a gap which says that no JVM has had a class or an entity type named `Dock`.

**Cause.** That gap is the [contract's](../../../docs/language.md#a-name-that-no-jvm-has). `Dock` is an entity type, which exists only once the docks have run.

**The gap cannot be avoided.** At the deadline this run looks the same as one whose rule has misspelt the kind, and whose docks have released everything. A report would be false there.

Nor can it be withdrawn, since it is what answered for those violations within 10 s.

**Fix.** Such a trigger stays in its row for an hour (`NameWait`). When the name comes, and the first batch of each JVM that has joined has been read, it is judged again and gets its report. Its chain comes from the archives.
The first idea was late checking, which would have needed a snapshot from before each such deadline.

**That fix gave false reports (late-name-makes-false-reports).** A tester ran the docks with no agent. They shipped every order in time, and were then restarted with one. That brought the name, and 10 of 10 suspects became reports.
A name that comes late does not show that nobody had it before. So such a trigger is now judged as if every crossing were declared `unmonitored`, and is reported only if its flow has none.

**What is left** is the find's own case, whose flow passes Kafka. Docks that never ran, and docks that ran with no agent and whose successor reads the topic from its start, give the same records. Only the first is a violation.

**Cost.** Under a misspelt rule a monitor keeps up to 20,000 triggers of a clause, and looks at each every 5 s. The others stay suspects, and so do those of a hot key, whose later events they would hold back.

**Tests.** `UnknownNamesTest.aSuspectBecomesAReportIfTheNameComesWithinAnHour` and `itStaysASuspectIfItsFlowHasACrossing`, and the find late-name-makes-false-reports. `lab/finds/run services-replay` passed with the first fix, and is marked `open` again. That script demanded no gap at all, which no fix can meet. It now demands a report for every violation, and allows only this gap.
