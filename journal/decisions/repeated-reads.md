# Repeated reads of a Kafka record

## The problem

Code that calls `value()` on a record comes after its write. If messages brought the record, that order is recorded already. If the application's own queue did, it is not,
and every verdict was wrong (bridge-14, admitted-10). The agent cannot tell the two apart.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A full read at every look | `through` would skip the actors that passed the record on, and `caused by` would be unknown behind every stream |
| An unknown past at such a look | Every actor that is sent a record would have gaps in place of its reports |
| Leave the read out if the task's giver had the record in hand | An actor that passes a record on without looking has it in hand unseen |
| Search the message for the record | It reads the application's objects, and the sender may have had it from a queue |
| A read with no proof, which is an unsure link | Plain order is sure, and would become a gap |
| **A read that is only a wait, which the monitors judge** | |

## The design

The record has the mark of a read and the kind of a wait, so no format changes. It is no sure cause ([but may be one](../bugs/services/record-from-a-queue-is-no-cause.md)), and the slices' short cuts take it for any other wait. Plain order crosses there.

A `through` first searches without such reads, so a flow that holds costs no more than before. If that says no, and has met one, it searches with them, and looks at those on the path:

| The record's first read is | So the record came by | The path |
|---|---|---|
| Among the step's causes | Messages | Does not count. The search is repeated without that read, up to eight times |
| Not in the step's past | A queue | Counts |
| In its past, and no cause | A queue, or an actor's state | Leaves the trigger unchecked |

A plain thread, and a task that was set up before the first read, still make a full read: nothing but a queue can have brought them the record.
