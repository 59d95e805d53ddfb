# Edits of the rules made a monitor forget the journals' writes (anew-1)

**Found by** the examination of the fixes to verdicts (anew-1). The [renewal of a key owner](../rules/record-6-edits-pile-up.md) caused it, and has since been undone.

**How it showed.** On a busy journal, after 55 edits, a writer with no agent went unnoticed: 20 false reports and 20 silent misses of 20.

**Cause.** `RecentStates` belonged to the key owner, and is in no checkpoint. So each new key owner began with none, also after refused findings or a bug.

**Fix.** It belongs to the monitor, which gives it to each of its key owners.

**Tests.** The cases "after a renewal" of `UnmonitoredWriterTest`, seen failing, and `lab/finds/run anew-1`.
