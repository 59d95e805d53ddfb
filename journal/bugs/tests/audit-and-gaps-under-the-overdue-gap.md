# The audit took gaps under the overdue gap for late ones (fixed)

**Found by** the first run of `monitors-day`, on starved cores: `gaps-are-prompt` failed 99 times, and `verify` found nothing missed.

The check says that no gap may reach behind `checkedThrough` by more than its rules' windows, since a reader has taken that time for healthy.
With the queue, the overdue gap moves `checkedThrough` on while checking is far behind. A slow search or a close call in the backlog then gives a gap 30 s behind it.
No reader had taken that time for healthy, so the check was wrong.

| Option | Verdict |
|---|---|
| Leave out gaps that come while an overdue gap is open | Too weak. A gap could reach back before the overdue gap, or name other rules |
| Hold gaps to the monitors' true lag | Readers are not promised that figure |
| Allow the time, rules and key ranges that one overdue gap had named 10 s earlier, and still names in its last version | Chosen |

The last version counts because the overdue gap shrinks as it closes. With this, the same record passes, and the checker's test fails for each way of being narrower.
The range of a listed key is not worked out, as in the audit's other checks.

## An open gap excused every later report (fixed)

The same runs showed the opposite fault. `verify` counted 92 late answers, and `reports-are-prompt` none.
The audit kept each version of a gap, and took an open one to last for ever. So once any gap of all rules had been open, no report could be late, or contradict `checkedThrough`.
An open version now counts only for what was settled before it was seen closed, and the same record gives 92.

`verify` ends an open version too, but by the trigger's time. So it still excuses a late report whose trigger came under an open overdue gap, and which settled after that had closed without it. Its `missed` goes by the gaps that stand, and has no such hole. [That is mended too](../../decisions/restoring-the-tests.md).
