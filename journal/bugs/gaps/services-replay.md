# Deadlines that pass before a service has ever run had only suspects

**Found by** the run of every find.

**How it showed.** The docks first start 150 s after 20 payments, whose deadline is 30 s. All 20 stayed suspects, under a gap which says that no JVM has had a class or an entity type named `Dock`.

**Cause.** That gap is the [contract's](../../../docs/language.md#a-name-that-no-jvm-has). `Dock` is an entity type, which exists only once the docks have run.

**The gap cannot be avoided.** At the deadline this run looks the same as one whose rule has misspelt the kind, and whose docks have released everything. A report would be false there.

Nor can it be withdrawn, since it is what answered for those violations within 10 s.

**Fix.** Such a trigger stays in its row for an hour (`NameWait`). When the name comes, and the first batch of each JVM that has joined has been read, it is judged again and gets its report. Its chain comes from the archives.
The first idea was late checking, which would have needed a snapshot from before each such deadline.

**Cost.** Under a misspelt rule a monitor keeps up to 20,000 triggers of a clause, and looks at each every 5 s. The others stay suspects.

**Tests.** `UnknownNamesTest.aSuspectBecomesAReportIfTheNameComesWithinAnHour`, and `lab/finds/run services-replay`. That script demanded no gap at all, which no fix can meet. It now demands a report for every violation, and allows only this gap.
