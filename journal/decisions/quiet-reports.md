# Shadow rules, muted groups, and which reports page

**Problem.** A new rule called the webhooks from its first report. A known bug could be silenced only with all the rule's other bugs. And the README's own rule never paged, since each of its reports assumes `history`.

## Where to decide

| Option | Verdict |
|---|---|
| In the webhook, when a report is posted | No. The paging metric is counted in the ledger, so it would need the same logic again. And a receiver that was down through a promotion, or the end of a mute, would get the quiet reports afterwards |
| In the engine | No. It does not know groups, and two owners of a partition could differ |
| In the ledger, when the report is stored | Chosen. It is decided once, in the order of the log, alike on every voter, and the report keeps the answer |

A rule's marks lie under one key, which a command of many reports reads once. With no mark that is one failed look-up for each rule in the command.

## A report changes its group

Muting by the group's id alone silences nothing for the commonest bug, an acknowledgement that comes late. Such a report is first stored with no match, and moves to another group when
the match turns up. The user sees and mutes that second group, and every new report alerts from the first.

| Option | Fault |
|---|---|
| Mute the first group too | It also holds "the acknowledgement never came", which is a worse bug |
| Leave late matches out of the id | The same, and stored groups' ids would change |
| Delay every alert until its report has stopped growing | Adds 10 s to all |
| Delay only a report that could grow into a quiet group | Chosen. It is stored at once, as `waiting`, and alerts 15 s later if no such match came |

On three of five monitors, a real application then had two late acknowledgements and one that never came, with the late group muted. Only the third was posted.

The reverse happens too: a late acknowledgement passes through the resolved group "never came". It is counted as a return, and uncounted as it leaves, so the group does not stay `regressed`.
Its first webhook call could still say so, which was admitted-25. It is now called a return only when it has stopped growing.

## What a second reading found

Each was shown by a failing test, in `AddedWebhooksTest` or `QuietReportsTest`.

| Fault | Cause | Fix |
|---|---|---|
| Switch a noisy rule off, make it a shadow, switch it on: the receiver's gap stayed open for good. Nor were its suspects cleared | Gaps and suspects were judged by the rule as it was when they were posted | A rule's tags keep when it first alerted and when it last stopped, and each item goes by its own time |
| After a promotion, a new or delayed webhook got the shadow's suspects and gaps | The same | The same |
| A report that had paged turned quiet when it grew after a mute or under a shadow rule, so a webhook that was behind never got it | Its triage was made anew, and the feed has only its last form | A report that has alerted stays so |
| `WebhookGaveUp` fired for deleting quiet reports, or another set's | Every cursor behind a deleted item counted it as missed | The ledger asks the same `Audience` as the webhook does |
| It also fired when `#values` was added to a URL with old misses | The old webhook and its successor both counted them | Only the successor does |
| One URL for a set and for all, or also as `--webhook`, got each report twice | Two cursors | It is refused |

Stamping each gap and suspect, as reports are, would also remember a second time as a shadow. But a gap names several rules and is merged again and again. Two times a rule were simpler, and erred towards posting. That was noted-29, and the tags now keep the quiet times between them too.

## Paging on `history`

The assumption stays in the report, since an untrue history can mislead with no loss at all. A flag says that no loss lies between the window's start and the history's.

- The time before the rule was installed is not taken for a loss. Otherwise no rule that is added to a running system would ever page.
- A clause with no `within` looks back to its installation. So after one loss that could touch it, its reports only warn again, for good. A `within` cures that.
- The metric counts these reports under `assumes="nothing"`. A third value would be more exact, but with alerts copied from 0.5.0 such a report would then neither page nor warn.
