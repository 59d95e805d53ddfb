# `reports --follow` printed one key's gap as a gap of the whole rule

**Found by** a reading of the code.

**How it showed.** A reader who is far behind gets a notice of each new gap, which has no keys. The command printed it as any gap, and no line of keys means all keys.

**Fix.** It says that this is a notice, and that the gap may be of only some keys.

**Test.** `ReportsCommandTest`.
