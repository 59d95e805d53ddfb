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
