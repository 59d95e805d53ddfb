# What a persistent actor sent as it started did not follow its earlier incarnation (admitted-11)

**Found by** the test of the limits that the manual admitted.

**How it showed.** A send in the constructor or in `Behaviors.setup` made all 60 verdicts wrong.

**Cause.** The first send settled the start as a plain actor's. The identity came only with a second start.

**Fix.** In a JVM that can persist, the start and all records of the set-up are held in the ring until the set-up ends, and get the identity there. A typed set-up's were held already, for its kind.
The sender waits 100 ms for them. If they have left by then, and an earlier incarnation may have stopped in this JVM, the set-up's time is a loss. So it is if that one stopped during the set-up.

| Not chosen | Why |
|---|---|
| An unknown past for each early send | Most set-ups start a timer or a child, so healthy runs would have gaps |
| A wait of 2 s, as for a start that a rule names | Every slow typed set-up would hold up all of the node's records |
| Joining the two starts in the monitors | A search that ends at the first start cannot know that a second will come |

**Tests.** `HoldTest.whatASetUpHasSentGetsTheIdentityThatItShowsLater`, and `JournalIT.whatASetUpSendsIsThePersistentActorsOrElseALoss`.

**Cost.** A hold for each typed actor's start in such a JVM. A slow set-up of a returning actor gives a gap.
