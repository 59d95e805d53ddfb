package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RareCasesTest {
  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "150020026630, a count waits for a write after two quiet hours",
    "140030078687, a name is found free twice in one slice of a long search",
    "100000003273, a read's write is older than the window and an unrelated node dies",
    "150020033508, a busy key's trigger awaits a confirmation",
    "166010001265, a late pass takes over while it still has a stop",
    "4301261, a node falls silent while the monitors stall",
    "7180100001391, the count of steps for one of a trigger's values waits for a write",
    "190000000213, a trigger that holds lies between two of its key that are unchecked",
    "150020006303, a search meets a read whose write has no position yet",
    "190000000161, a read's write is older than the window and has no position yet",
    "3800030785, a report grows after a search has found another path",
    "196100000184, a loss leaves a race several sets of values",
    "12400003823, one of two twins closes a window of steps",
    "140010059774, calls leave the order of the nearest matches unknown",
    "12400003313, a fork lies behind a wait that only another match shows",
    "102400003235, so does the only one",
    "167400004629, a hot key's late match is ordered after its trigger",
    "27000000221, a namesake leaves the order of a near match unknown",
    "167015002547, an early read has a lower clock than its write",
    "130030039670, a trigger is held against many old events on a slow network",
    "7160200300159, a trigger that awaits a handler is costly to look at",
    "140010085852, a race waits for one partner and then for another",
    "166400005341, a kill cuts short the handler that begins a sequence",
    "11160700000414, a trigger's causes are all known and pass Kafka beside a loss",
    "150010059722, a node returns after a silence of 400 s",
    "161800000772, a node dies between a write and its confirmation",
    "3200001645, a persists is a trigger beside an unrelated death",
    "17166000010685, a killed container's message is taken minutes later"
  })
  void passes(long seed, String what) {
    assertThat(Case.of(seed).run().faults()).as(what).isEmpty();
  }
}
