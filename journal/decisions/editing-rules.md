# A clause, and not a rule, is what keeps its state

## The problem

Adding a second clause left 149 of about 150 shipments in flight unchecked by the first, and reset the rule's counts. State was filed under
the rule's serial, which changed with any token.

## The options

| Option | Verdict |
|---|---|
| File state under the clause's fingerprint alone | A clause that is removed and put back would meet its old rows, with a hole between that nothing marks |
| Let each monitor compare the old and the new text | One that starts later has not seen the old text |
| **The ledger gives each clause the serial and the plan version of the edit that brought it** | Chosen |

A clause's own variables are numbered after those of the clauses before it, so an edit can renumber an unchanged clause. Its slots are therefore
made again, under their old numbers. Rows hold values and no variable's number, so they stay good.

A rule that is switched off and on keeps its counts, but no state. Its earlier events could still prove a trigger held. But operators switch a rule
off to get its memory back, and switching all off is how the hash key is changed, after which old hashes would differ from equal new ones.

## A renamed field

`Ack(shipment: s) or Ack(shipmentId: s)` left every violation unchecked: each ack matched one alternative and was unreadable, under any key, in the other.

| Option | Verdict |
|---|---|
| An absent field means no match | A misspelt field would make every `must` fail and every `must not` hold |
| Ignore an unreadable alternative if another matches | A field that throws could hide a second key |
| **Pass over an alternative only if the class lacks its field and fits a twin** | Chosen. A twin has the same actor, type and terms |

For this a shape leaves out the fields that its class lacks. A nested field is looked up in each value's class, so its absence is still only "unreadable".
