package io.causeline.ledger.raft;

import io.causeline.ledger.security.ResumptionFilter;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.Descriptors.FieldDescriptor;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses Raft messages meant for an earlier instance at this address. Ratis does not look at whom
 * a request names, so a new instance would acknowledge entries in the name of the old one.
 */
final class AddresseeCheck implements ServerInterceptor {
  private final RaftPeerId self;

  AddresseeCheck(RaftPeerId self) {
    this.self = self;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q request) {
        if (refused) {
          return;
        }
        Status refusal =
            request instanceof Message message && isForAnother(message)
                ? Status.NOT_FOUND.withDescription("this address is now " + self)
                : ResumptionFilter.refusal(call.getAttributes());
        if (refusal != null) {
          refused = true;
          call.close(refusal, new Metadata());
        } else {
          super.onMessage(request);
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }

  private boolean isForAnother(Message request) {
    FieldDescriptor header = request.getDescriptorForType().findFieldByName("serverRequest");
    return header != null
        && !((RaftRpcRequestProto) request.getField(header))
            .getReplyId()
            .equals(self.toByteString());
  }
}
