package io.causeline.ledger.security;

import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.Status;

/** Without TLS, ends another user's connection before its first call. */
public final class OwnerFilter extends ServerTransportFilter {
  @Override
  public Attributes transportReady(Attributes transport) {
    try {
      LocalUser.requireClient(
          (InetSocketAddress) transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
          (InetSocketAddress) transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
      return transport;
    } catch (IOException e) {
      throw Status.PERMISSION_DENIED.withDescription(e.getMessage()).asRuntimeException();
    }
  }
}
