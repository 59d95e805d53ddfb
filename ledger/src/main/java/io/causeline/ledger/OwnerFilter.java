package io.causeline.ledger;

import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.NetUtils;

/** Without TLS, ends another user's connection before its first call. */
final class OwnerFilter extends ServerTransportFilter {
  /** A monitor that has answered within this time is taken to hold its port still. */
  static final long SILENCE_NANOS = 500_000_000;

  /** Any user can take the port of a local monitor that is down. */
  static boolean isAnotherUsers(String address) {
    InetSocketAddress target = NetUtils.createSocketAddr(address);
    try {
      if (!target.isUnresolved()) {
        LocalUser.checkListeners(target);
      }
      return false;
    } catch (IOException refused) {
      return true;
    }
  }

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
