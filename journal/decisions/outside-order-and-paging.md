# Naming `no outside order` without ending the pages

**Problem.** A report that a table or a latch could make false must say so ([admitted-3](../bugs/order/admitted-3-order-in-mid-flow.md)). But that is nearly every race, and a report with that assumption did not page.

| Option | Result |
|---|---|
| Name it only behind a root | 20 of 20 false reports named nothing |
| Name it whenever the clocks allow, and let it decide paging | Not built. A release that races its payment, the main example, would stop paging at the upgrade |
| A second name for the order in mid-flow | Not built. Readers that look for the documented name would miss it |
| The same name, and a flag that keeps the old test for paging | Chosen. `noLossDiscounted` does the same for `history` |

An old report has no flag, so it pages or not as it did. The label `assumes="nothing"` now means "pages", and the manual says so: renaming it would break users' alerts.

A match outside the clause's window names nothing in mid-flow, since no order would make it count.
