package io.causeline.wire;

/** What a crossing passes through. The order is part of the wire format. */
public enum Transport {
  JOURNAL,
  KAFKA,
  HTTP_REQUEST,
  HTTP_RESPONSE,
  GRPC_REQUEST,
  GRPC_RESPONSE;

  public boolean isRequest() {
    return this == HTTP_REQUEST || this == GRPC_REQUEST;
  }

  public boolean isResponse() {
    return this == HTTP_RESPONSE || this == GRPC_RESPONSE;
  }

  /** Whether what is written to this may be read from the other. gRPC runs over HTTP. */
  public boolean mayArriveAs(Transport other) {
    return this == other
        || (isRequest() && other.isRequest())
        || (isResponse() && other.isResponse());
  }
}
