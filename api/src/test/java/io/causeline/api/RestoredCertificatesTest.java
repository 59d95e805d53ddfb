package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Lineage;
import io.causeline.wire.protocol.Credentials;
import io.netty.pkitesting.CertificateBuilder;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredCertificatesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CN=ada,OU=reader             | true  | -5 | false
          CN=ada,OU=admin              | true  | -5 | false
          CN=ada,OU=reader             | true  |  5 | true
          CN=ada,OU=reader             | false | -5 | false
          CN=ada,OU=reader             | false |  5 | true
          CN=causeline-admin,OU=admin  | true  | -5 | true
          OU=admin                     | false | -5 | true
          CN=pods,OU=witness           | false | -5 | true
          """)
  void aRestoreEndsOnlyTheCertificatesOfPeopleFromBeforeIt(
      String subject, boolean ofOwnAuthority, int secondsAfterRestore, boolean isValid)
      throws Exception {
    Instant restored = Instant.now().minusSeconds(60);
    Instant issued = restored.plusSeconds(secondsAfterRestore);
    var authority =
        new CertificateBuilder()
            .subject(ofOwnAuthority ? Credentials.OWN_AUTHORITY + "1" : "CN=another")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Caller caller =
        Caller.of(
            new CertificateBuilder()
                .subject(subject)
                .notBefore(ofOwnAuthority ? issued.minus(Credentials.CLOCK_SLACK) : issued)
                .buildIssuedBy(authority)
                .getCertificate());

    assertThat(passes(caller, Lineage.FIRST)).isTrue();
    assertThat(passes(caller, new Lineage(restored.toEpochMilli(), 0, 0, 0))).isEqualTo(isValid);
  }

  private static boolean passes(Caller caller, Lineage lineage) {
    try {
      caller.requireValid(serial -> false, lineage);
      return true;
    } catch (Refusal refusal) {
      return false;
    }
  }
}
