package io.causeline.ledger;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's gRPC transport, except that a follower refuses entries which overlap some that it is
 * still writing. The leader then sends them again.
 *
 * <p>Ratis takes an entry that it is still writing for one that it has, and so would acknowledge a
 * repeat of it before it is synced.
 */
public final class GuardedGrpc implements RpcType {
  @Override
  public String name() {
    return GuardedGrpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GrpcFactory(parameters) {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        return new CommitTeller(
            server, leader, follower, GrpcConfigKeys.TLS.conf(parameters) != null);
      }

      @Override
      public GrpcServices newRaftServerRpc(RaftServer server) {
        Class<?>[] type = {RaftServer.class};
        return super.newRaftServerRpc(
            (RaftServer) Proxy.newProxyInstance(type[0].getClassLoader(), type, new Guard(server)));
      }
    };
  }

  private record Append(long lastIndex, CompletableFuture<?> reply) {}

  private static final class Guard implements InvocationHandler {
    private final RaftServer server;
    private final List<Append> unanswered = new ArrayList<>();

    Guard(RaftServer server) {
      this.server = server;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      if (method.getName().equals("appendEntriesAsync")
          && arguments[0] instanceof AppendEntriesRequestProto request
          && request.getEntriesCount() > 0) {
        return append(request);
      }
      try {
        return method.invoke(server, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
    }

    private synchronized CompletableFuture<?> append(AppendEntriesRequestProto request)
        throws IOException {
      long first = request.getEntries(0).getIndex();
      unanswered.removeIf(earlier -> earlier.reply().isDone());
      if (unanswered.stream().anyMatch(earlier -> earlier.lastIndex() >= first)) {
        throw new IOException("entry " + first + " is still being written");
      }
      CompletableFuture<?> reply = server.appendEntriesAsync(request);
      unanswered.add(new Append(first + request.getEntriesCount() - 1, reply));
      return reply;
    }
  }
}
