# A successor deleted a killed container's ring to make room that it did not need

The test of the operator's tools found admin-4: with 48 MB of `/dev/shm`, 1,361 of 108,082 sends were never judged. The test of outside services found libs-3, the same with two JVMs in the usual 64 MB.

The agent's process freed room for two more rings before it had shipped anything, although its own ring existed by then.

Room is now made only when a write to a new ring fails in a full folder. Rings of JVMs that never joined go first. Any other is moved to the `spool` folder, where finders look too. Only if that is impossible is it deleted, with a warning.

Both scripts now lose nothing. So did admin-4 with 20 MB, which holds one ring: 0 of 124,117 sends. A full file system needs root, so only those scripts show the decision. `DeadNodeSearchTest` shows that a moved ring is shipped.
Moving one delays the application's start by a copy of 13 MB, which was not timed.
