package calls;

import java.util.concurrent.CompletionStage;
import org.apache.pekko.stream.javadsl.Source;
import org.apache.pekko.util.ByteString;

/** Either end of a call. It takes a flow's key, and answers with any text. */
interface Endpoint {
  CompletionStage<String> call(String key);

  /** The answer as a streamed body, whose headers need not wait for it. */
  default Source<ByteString, ?> asBody(String key) {
    return Source.completionStage(call(key)).map(ByteString::fromString);
  }
}
