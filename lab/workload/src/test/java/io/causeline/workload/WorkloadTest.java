package io.causeline.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.Truth;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome.RuleOutcome;
import io.causeline.verifier.Verifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void withNoPlantedBugNoScheduleBreaksARule(long seed) throws IOException, RuleException {
    ShuffledRun run = new ShuffledRun(seed, new Load(30_000, 8, 0, List.of(), Load.Burst.NONE));

    assertThat(Script.deck(Script.Outcome.NEAR_MISS, seed))
        .allMatch(script -> run.generator.planted(script) > 0);
    assertThat(check(run))
        .hasSize(20)
        .allMatch(rule -> rule.triggers() > 0 && rule.violations() == 0);
    assertThat(run.alive(Kind.SHIPMENT) + run.alive(Kind.PAYMENT)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "ACK_TO_BUSY_ACTOR, paid-release-strict",
    "ACK_UNHEARD, paid-release",
    "ACK_AFTER_RELEASE, paid-release",
    "CONFIRM_AT_STEP_6, paid-release",
    "BONDED_ACK_BY_LEDGER, paid-release-strict",
    "EXPRESS_WAITS_FOR_TRUCK, paid-release-express",
    "DELIVERED_UNCONFIRMED, picked-up",
    "WRONG_INVOICE, billed-as-debited",
    "ACK_TOO_SLOW, capture-answered",
    "INVOICE_AT_STEP_4, settled-promptly",
    "ACK_BEFORE_DEBIT, ack-from-bank",
    "CONFIRMED_TWICE, confirmed-once",
    "OFFICE_VOTES_TWICE, customs-quorum",
    "ONE_NOTICE, permit-published",
    "BAY_SOLD_BY_TWO_YARDS, one-yard-per-bay",
    "BAY_NOT_VACATED, bay-vacated",
    "RELEASED_AFTER_CANCEL, no-release-after-cancel",
    "CONFIRM_CAUSES_REFUND, no-refund-for-pickup",
    "CLAIM_TOO_SLOW, claim-closed",
    "CLAIM_UNPAID, claim-paid",
    "RETRY_TOO_SLOW, payment-retried",
    "LABEL_COPIED_LATE, lost-label-copied",
    "TRUCK_SWAPPED_SILENTLY, right-truck"
  })
  void eachBugBreaksItsRule(Script bug, String rule) throws IOException, RuleException {
    ShuffledRun run = new ShuffledRun(1, new Load(1_000, 6, 0.1, List.of(bug), Load.Burst.NONE));

    assertThat(check(run))
        .anyMatch(outcome -> outcome.name().equals(rule) && outcome.violations() > 0);
    assertThat(run.alive(Kind.SHIPMENT) + run.alive(Kind.PAYMENT)).isZero();
  }

  @Test
  void hardshipsBreakNoRuleAndKeepTheRate() throws IOException, RuleException {
    Load load = new Load(3_000, 60, 0, List.of(), Load.Burst.NONE).with(new Hardships(true, 20));
    ShuffledRun run = new ShuffledRun(1, load);

    assertThat(check(run)).allMatch(rule -> rule.violations() == 0);
    assertThat(run.alive(Kind.SHIPMENT) + run.alive(Kind.PAYMENT)).isZero();
    assertThat((double) run.messagesByClose).isCloseTo(3_000 * 60, withinPercentage(3));
  }

  @Test
  void messagesComeAtTheRateAskedFor() {
    Load load = new Load(2_000, 100, 0.001, List.of(), new Load.Burst(10, 20, 5));

    assertThat((double) new ShuffledRun(1, load).messagesByClose)
        .isCloseTo(2_000 * (95 + 50), withinPercentage(3));
  }

  @Test
  void aRampClimbsFromATwentiethOfTheRate() {
    Load load = new Load(1_000, 10, 0, List.of(), Load.Burst.NONE, 20);

    assertThat(load.messagesBy(-20)).isZero();
    assertThat(load.messagesBy(-19.99)).isCloseTo(0.5, withinPercentage(1));
    assertThat(load.messagesBy(1)).isCloseTo(10_500 + 1_000, withinPercentage(0.01));
  }

  @Test
  void nestedAndEnumFieldsSurviveEncoding() {
    for (Message message :
        List.of(
            new Message.Capture(7, new Message.Price(-1, 2)),
            new Message.Vote(7, 1, 2, Message.Answer.NO),
            new Message.Meter())) {
      ByteBuffer bytes = ByteBuffer.allocate(Layout.BYTES_MAX);
      Layout.encode(message, bytes);
      assertThat(Layout.decode(bytes.flip())).isEqualTo(message);
    }
  }

  private static List<RuleOutcome> check(ShuffledRun run) throws IOException, RuleException {
    return new Verifier(Truth.of(List.of(run.log)), Verifier.DEFAULT_TOLERANCE)
        .check(
            RuleCompiler.compile("reference", RuleFile.REFERENCE.text()),
            new Claims(List.of(), List.of(), List.of(), false))
        .rules();
  }
}
