package io.causeline.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineAgreesWithVerifierTest {
  @Test
  void onRandomRulesRunsAndFaults() {
    Campaign campaign =
        Campaign.run(
            LongStream.range(0, 1_000)
                .filter(seed -> seed < 600 || (Twist.hasSituation(seed) && seed % 2 == 1)));
    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
    assertThat(campaign.underGap).isPositive();
  }

  @Test
  void onUntidyLives() {
    Campaign campaign = Campaign.run(LongStream.range(0, 200).map(at -> Twist.FIRST_UNTIDY + at));
    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onLateNodes() {
    Campaign campaign = Campaign.run(LongStream.range(0, 40).map(at -> 168_000_000_000L + at));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onPeriodicTasksAndFatalErrors() {
    Campaign campaign = Campaign.run(LongStream.range(0, 60).map(at -> Twist.FIRST_PERIODIC + at));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onSlowSteps() {
    Campaign campaign =
        Campaign.run(
            LongStream.iterate(Twist.FIRST_SLOW, seed -> seed + 1)
                .filter(seed -> Case.twistsOf(seed).contains(Twist.SLOW_STEPS))
                .limit(150));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onActorsFoundGone() {
    Campaign campaign =
        Campaign.run(
            LongStream.iterate(Twist.FIRST_GONE, seed -> seed + 1)
                .filter(seed -> Case.twistsOf(seed).contains(Twist.FOUND_GONE))
                .limit(150));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onUnequalClocks() {
    Campaign campaign =
        Campaign.run(
            LongStream.of(0, Twist.FIRST_UNTIDY, Twist.FIRST_CROSSING)
                .flatMap(first -> LongStream.range(0, 40).map(at -> first + 7_000_000_000L + at)));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  @Test
  void onCrossings() {
    Campaign campaign = Campaign.run(LongStream.range(0, 150).map(at -> Twist.FIRST_CROSSING + at));

    assertThat(campaign.failures).as("see 'lab/conformance/run seed SEED'").isEmpty();
    assertThat(campaign.reported).isGreaterThan(campaign.cases);
  }

  /** A change to how cases are drawn gives these seeds other meanings. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        106,
        115,
        460,
        485,
        1475,
        3193,
        6783,
        10279,
        10575,
        15231,
        20547,
        22135,
        28608,
        2001686382,
        42147,
        43012931,
        43052597,
        71060062,
        78002788,
        74008933,
        600350291,
        620385086,
        600517798,
        620535941,
        620538618,
        840033184,
        910104793,
        910210723,
        910305527,
        910418048,
        910907506,
        910909891,
        915200080,
        915201786,
        915210943,
        930132633,
        930400725,
        930545667,
        930786394,
        930691786,
        930860673,
        930910305,
        942003065,
        950009699,
        962118938,
        962166060,
        973004748,
        973116958,
        1201598498,
        2001800835,
        1711327611,
        3000004380L,
        3000032359L,
        5000042430L,
        5000057596L,
        5000071838L,
        10000002815L,
        10000004932L,
        32000013248L,
        41000003371L,
        42000001049L
      })
  void onRareCasesThatOnceFailed(long seed) {
    assertThat(Case.of(seed).without(Twist.CROWDED).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        840028166,
        930289197,
        950084279,
        2001288623,
        4000031039L,
        4000058567L,
        4000058815L,
        31000070096L,
        31000073562L,
        31000077021L,
        31000080393L,
        41000017705L,
        100000002966L,
        100000004981L,
        100005000367L,
        130000512073L,
        130005002216L,
        130005006828L,
        140005002582L
      })
  void onRareBusyKeysThatOnceFailed(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        100000002512L,
        100000007465L,
        100000008579L,
        150010040817L,
        166010000833L,
        166012000057L,
        11160800001189L
      })
  void onViolationsThatOnceHadNoSuspect(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {7160200001662L, 161800001132L})
  void onChainsThatOnceLackedAWrite(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {5000000404528L, 5000000501943L, 5000000704575L})
  void onTrueChainsThatTheVerifierOnceRefused(long seed) {
    assertThat(Case.of(seed).run().faults()).isEmpty();
  }
}
