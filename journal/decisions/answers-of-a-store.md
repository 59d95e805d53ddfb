# A store's answer is caused by the step that asked

**Problem.** The contract gave what is sent for a journal's reply to the step that the actor has reached. It also said that an answer is caused by its request. The two differ if a command comes while a snapshot is saved, and guest-7 got a false report from the first reading.

| Option | Result |
|---|---|
| Keep the latest step | An unrelated command is the cause, by timing alone |
| Record the store as a relay | Its answer passes the plugin's futures and I/O threads, where the past is lost |
| An unknown past | Every actor that reacts to a snapshot gives gaps in a healthy run |
| Match the answer to its request, by the sequence number or criteria that it repeats | Exact, whatever the plugin. Chosen |

Only the last was built.

Two open requests may be alike, and a store may answer in any order. Pairing them in turn would be a guess. Their answers get unknown causes and a known order, as a service's messages do.
