package io.causeline.monitor.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.monitor.TestCredentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFallbackTest {
  @TempDir Path folder;

  @Test
  void aHostThatFailsUnderOneProviderGetsTheOtherNext() throws Exception {
    TestCredentials.issue(folder);
    var tls = new Tls(new RenewedCredentials(folder.resolve("monitor")));

    assertThat(failsUnderBoringSsl(tls, "PEER_DID_NOT_RETURN_A_CERTIFICATE")).isTrue();
    assertThat(failsUnderBoringSsl(tls, "certificate_unknown")).isFalse();
    assertThat(failsUnderBoringSsl(tls, "closed")).isTrue();
  }

  private static boolean failsUnderBoringSsl(Tls tls, String cause) {
    SslHandler handler =
        tls.handlerForAgent(
            InetAddress.getLoopbackAddress(), ByteBufAllocator.DEFAULT, Runnable::run);
    var channel = new EmbeddedChannel(handler);
    ((Promise<?>) handler.handshakeFuture()).tryFailure(new SSLException(cause));
    channel.finishAndReleaseAll();
    return handler.engine() instanceof ReferenceCountedOpenSslEngine;
  }
}
