package io.causeline.ledger.raft;

import io.causeline.ledger.Format;
import io.causeline.wire.Release;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.MetadataUtils;
import org.jspecify.annotations.Nullable;

/**
 * Refuses calls from a monitor of another {@link Format}. No monitor enters a Raft group or copies
 * a database without such calls, so monitors of two formats never share either.
 */
public final class FormatCheck implements ServerInterceptor {
  private static final Metadata.Key<String> FORMAT =
      Metadata.Key.of("format", Metadata.ASCII_STRING_MARSHALLER);

  private final int format;

  FormatCheck(int format) {
    this.format = format;
  }

  /** Puts the format on each call. */
  ClientInterceptor forCalls() {
    Metadata headers = new Metadata();
    headers.put(FORMAT, String.valueOf(format));
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (String.valueOf(format).equals(headers.get(FORMAT))) {
      return next.startCall(call, headers);
    }
    call.close(
        Status.FAILED_PRECONDITION.withDescription(describe(Release.NAME, format)), new Metadata());
    return new ServerCall.Listener<>() {};
  }

  /** Explains a call's failure to an operator, if it came from another format. */
  public static @Nullable String mismatch(String address, Throwable failure) {
    Status status = Status.fromThrowable(failure);
    return status.getCode() != Status.Code.FAILED_PRECONDITION
        ? null
        : "the monitor at %s runs %s, and this one %s; run one release on all monitors"
            .formatted(address, status.getDescription(), describe(Release.NAME, Format.CURRENT));
  }

  private static String describe(String release, int format) {
    return "release %s with ledger format %d".formatted(release, format);
  }
}
