package io.causeline.monitor.net;

import io.causeline.ledger.security.Recheck;
import io.causeline.ledger.security.RenewedCredentials;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Lets nothing in until the other end has shown the right role, and then says so. */
final class RoleCheck extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;
  private final Access role;
  private final RenewedCredentials own;
  private final Predicate<String> isRevoked;
  private @Nullable Recheck passed;
  private String serial = "";

  RoleCheck(SSLEngine engine, Access role, RenewedCredentials own, Predicate<String> isRevoked) {
    this.isRevoked = isRevoked;
    this.own = own;
    this.engine = engine;
    this.role = role;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // Held back until the handshake is done.
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || passed != null) {
      return;
    }
    if (!handshake.isSuccess()) {
      throw new SSLException("no TLS: " + handshake.cause(), handshake.cause());
    }
    Recheck trusted = own.requireTrusted(engine.getSession().getPeerCertificates());
    Access shown = Credentials.accessOf(engine.getSession());
    if (shown != role) {
      throw new SSLPeerUnverifiedException(
          "this port is for the role " + role.unit() + ", not " + shown.unit());
    }
    serial = Credentials.serialOf((X509Certificate) engine.getSession().getPeerCertificates()[0]);
    requireNotRevoked();
    passed = trusted;
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (passed != null && isStillTrusted(passed, context)) {
      context.fireChannelRead(bytes);
    } else {
      ReferenceCountUtil.release(bytes);
    }
  }

  private void requireNotRevoked() throws SSLPeerUnverifiedException {
    if (isRevoked.test(serial)) {
      throw new SSLPeerUnverifiedException("the certificate " + serial + " has been revoked");
    }
  }

  private boolean isStillTrusted(Recheck other, ChannelHandlerContext context) {
    try {
      other.require();
      requireNotRevoked();
      return true;
    } catch (SSLPeerUnverifiedException e) {
      context.fireExceptionCaught(e);
      return false;
    }
  }
}
