# Testing that a gap was needed

## The problem

The verifier accepts a gap for any trigger, because a gap is never a wrong answer. The property test had one further rule: a case whose
twists lose nothing must have no gap. That says nothing once a node has died. An engine that flagged the whole fleet for one dead job
passed, and so would one that was made cleverer by guessing, if no case held the situation in which the guess is wrong.

## The options

| Option | Outcome |
|---|---|
| Compute for each trigger whether any run that fits the delivered records could change its verdict | Not built. It is exact, but it is the engine's own hardest problem again, and the contract lets a monitor stop short of it |
| Limit the share of unchecked triggers over many cases | Not built. A share hides a whole kind of clause, and names no case to shrink |
| For one fault at a time, write down what the contract owes, from the ground truth | Chosen: `Owed`. It is sound and far from complete |

Each situation is drawn twice. With no other fault it can show a needless gap. With more faults it can show a guess.
Situations are kept to certain last digits of the seed, so that the rare seeds which once failed keep their meaning.

## Where the test was wrong

Each of these first read as a fault of the engine.

- A node that dies before its first batch has not said that it is unrelated.
- An entity that starts after a loss began may have lived on the lost node a moment earlier, and left a callback there.
- Once an entity's host has exited, the entity could move to the lost node.
- Shrinking removed the twist by which nodes state their ties, and so made every case of an unrelated death fail.
- A split brain put two incarnations on one node, which no framework does.
- The verifier ordered an incarnation only after the latest one to start. With a third one inside the life of the first, it called a true link false.
- It also ordered an incarnation that was merely idle before a later one. Only a stop, or the end of its node, orders the two.
- A pause could fall while the logs closed, which put deadlines into them that the monitors never reached.
- On a slow network a keyless clause could take longer than the test ran on. A real monitor would put time aside. The test now waits while `checkedThrough` moves.
- Two equal sends of one step differ only in their recipients. Placing them by time alone gave 34 false links in one run on separate machines.
- A loss that lasts two hours is taken slice by slice. A pause passes in one leap of simulated time, so such cases seemed to stall. They now pause for 200 s.

## What it found

- A first report could list more than three unordered matches, and under `N distinct` it could leave out the third nearest.
- The fork was not the latest event when clocks were tied, and a match that was gained later lacked the link from its fork.
- An unrelated node's death still touched keys that the node had shared.
- A step count that went on in a later slice added the steps of a split brain's other incarnation, which was a false report.
- Two more false reports in 240,000 cases: a stop that two incarnations followed was joined to only one, and a shortcut passed over values of a sequence that a later visit found.
  The second vanished when the test began to treat some keys as crowded, though nothing had mended it. Rare seeds now run without that twist.

## A clause with no key

The verifier tried each candidate in the window in turn. With no key and 30,000 triggers a second, one rule took 90 s for 1.4 million triggers,
on shared cores. For `caused by` and `cause` it now walks the trigger's causes or effects when those are fewer.
