# `applyToEither` could follow the future that lost

**Found by** the random programs: seed 7006426, the only failure in 10,000 new ones on crowded cores. A send lacked the causes of the second future, whose value its callback had taken.

**Cause.** The agent and the JDK each look which source is complete, at different moments. The agent corrected its choice by the value only where the JDK had taken the first. If the first completed just after the JDK had taken the second, it kept the first.
A seed does not fix the timing, so this is the cause by reading, and a scene that forces that order fails in the same way.

**Fix.** The value corrects the choice in both directions.

**Test.** `OrderIT`'s `eitherPassedOver`, seen failing.

**Left.** `runAfterEither` is given no value, and two sources may hold the same one. The agent's own choice then stands, which is an order that the JDK could have taken.
