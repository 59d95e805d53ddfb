# Listing what can be lost or wrong

**The problem.** The known issues of 0.8.0 had one wrong answer, and nothing on lost data or security. Ten failing finds had left that page when they became assumptions, and other bugs were only in the journal. A reader could not tell what may go wrong.

**The decision.** An assumption says what a promise needs, and a known issue what happens otherwise. So each is on both pages. The known issues now begin with lost data, wrong answers and security, and say where no test fails.

## Which have no fix

[What cannot be known](what-cannot-be-known.md) has the pairs of runs for unseen order, names, clocks and rolled-back folders. These are the rest.

| Issue | Is a fix possible? |
|---|---|
| A restore, or a recovery from under three disks, loses reports | No. A report is on three disks, and none of those is left. If one returns, its reports are merged |
| An upgrade from 0.7.0 drops open matches | No: [an old row cannot say whose events it holds](../bugs/rules/public-5d-entities-with-one-hash.md) |
| Unconfirmed records of a removed container or a micro-VM | No. Their only copy goes with it, and to wait for the monitors would block the application |
| The middle of an outage of over 33 minutes | Not with today's limit. Two clocks may drift apart by 1 ms in 2 s, and checking takes an error of 500 ms at most. Judging only windows that are far longer than the error was not tried |
| A spool under rules that a restored backup lacks | No. Its records name fields by a plan that no monitor has any more |
| An undeclared JVM with no agent; `nodes gone` of one that only receives | No. Such a JVM leaves no trace at any agent until one of its messages or writes is read |
| A JVM with no spool, witness or monitor in reach | **In part, and not yet built:** a default spool that is named after the cluster's authority |
| An overdue gap that was shown and never stored | No, short of not showing it. It is shown while no majority can store it, and those who showed it then die. Its time still has the outage's gap |
| Hashed values in a killed JVM's ring | Only by hashing on the application's threads, with the key in its heap. [That is worse](../bugs/security/hashed-value-stays-in-the-ring.md) |

## Pages that disagreed

Where the product could not keep the stronger sentence, the pages now agree and the bug is listed: what a report trusts, delay that becomes loss, gaps in a healthy run, the rate past the limit, a suspect beside a lost node, the tenfold burst, and the supported builds.
`NOT JUDGED` and the revocation of agents were mended in the product.

Three sentences of the brief stay unmet by design. Overload queues checking in place of shedding it, which loses less. A chain has a third kind of link, `found-gone`. And threads that would send after a JVM's shutdown hooks stand still, as they would a moment later.
