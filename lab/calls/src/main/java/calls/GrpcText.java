package calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** One unary call of text, so that the build needs no generator. */
final class GrpcText implements MethodDescriptor.Marshaller<String> {
  static final MethodDescriptor<String, String> CALL =
      MethodDescriptor.newBuilder(new GrpcText(), new GrpcText())
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Calls/Call")
          .build();

  @Override
  public InputStream stream(String value) {
    return new ByteArrayInputStream(value.getBytes(UTF_8));
  }

  @Override
  public String parse(InputStream in) {
    try {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
