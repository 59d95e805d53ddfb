# K24: a thread's waits at its start fill its later chains (open)

**Found in** the project's own records.

**How it shows.** A thread waits for 600 asks and then breaks a rule within 10 s. The report's chain has about 1,000 events of those asks, and says that it is incomplete. The verdict is right.

**Cause.** By the contract, a result that a thread made and read causes all that the thread sends later, and a chain holds the nearest 1,000 causes and is incomplete beyond them. The verifier demands the same. So the chain does what it is asked to.

| Option, on paper | Why not |
|---|---|
| Let only a thread's latest waits be causes | `must be caused by` would falsely report a thread that reads several answers and then sends |
| Show only the nearest waits, and call the chain complete | `complete` would no longer mean that all causes are there |
| Show only the nearest waits, and call it incomplete | It is shorter, but lacks causes that it holds today, and is still incomplete |

What is left is a third state of a chain, "whole but for a thread's earlier waits". It needs a change of the contract, the report's JSON, the verifier and the page. None was built.

**Test.** `lab/finds/run K24`, expected to fail.
