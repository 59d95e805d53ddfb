package io.causeline.ledger.raft;

import io.causeline.ledger.security.KnownAddresses;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.apache.ratis.thirdparty.com.google.common.net.HostAndPort;
import org.apache.ratis.thirdparty.io.grpc.EquivalentAddressGroup;
import org.apache.ratis.thirdparty.io.grpc.NameResolver;
import org.apache.ratis.thirdparty.io.grpc.NameResolverProvider;
import org.apache.ratis.thirdparty.io.grpc.NameResolverRegistry;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusOr;

/** Has gRPC go by the {@link KnownAddresses}, so that an election needs no name server. */
final class KnownNames extends NameResolverProvider {
  private static final KnownNames INSTANCE = new KnownNames();

  private KnownNames() {}

  /** Covers every channel that is made from now on, Ratis's too. */
  static void install() {
    NameResolverRegistry.getDefaultRegistry().register(INSTANCE);
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  /** That of gRPC's own is 5. */
  @Override
  protected int priority() {
    return 6;
  }

  @Override
  public String getDefaultScheme() {
    return "dns";
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args args) {
    return new Resolver(
        target.getPath().substring(1), Objects.requireNonNull(args.getOffloadExecutor()));
  }

  private static final class Resolver extends NameResolver {
    private final String authority;
    private final Executor executor;
    private @SuppressWarnings("NullAway.Init") Listener2 listener;

    Resolver(String authority, Executor executor) {
      this.authority = authority;
      this.executor = executor;
    }

    @Override
    public String getServiceAuthority() {
      return authority;
    }

    @Override
    public void start(Listener2 listener) {
      this.listener = listener;
      refresh();
    }

    @Override
    public void refresh() {
      executor.execute(this::resolve);
    }

    @Override
    public void shutdown() {}

    private void resolve() {
      HostAndPort name = HostAndPort.fromString(authority);
      List<EquivalentAddressGroup> found =
          KnownAddresses.OF_THIS_PROCESS.of(name.getHost(), name.getPort()).stream()
              .map(EquivalentAddressGroup::new)
              .toList();
      if (found.isEmpty()) {
        listener.onError(Status.UNAVAILABLE.withDescription("cannot look up " + name.getHost()));
      } else {
        listener.onResult(
            ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(found)).build());
      }
    }
  }
}
