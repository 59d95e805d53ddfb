# A story lacks its hashed events, with no word (api-8)

**Found by** the test of the API and the commands.

**How it showed.** Item 7 was hashed and had a report, and order 7 was not. `trace --key 7` showed only `held`.

**Cause.** Only an empty story spoke of hashes, and only then did the command try the cluster's key.

**Fix.** Every story names the hashed fields that it did not search. With `--dir` the command prints the hash's story too. `mayBeHashed` keeps its meaning, since a client of 0.6.0 throws away a story that has it.

**Cost.** A second search, with `--dir` and hashed fields.

**Test.** `StoryTest.aStoryWithEventsSaysWhatIsHashedToo`; `lab/finds/run api-8`.
