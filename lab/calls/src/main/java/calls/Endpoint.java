package calls;

import java.util.concurrent.CompletionStage;

/** Either end of a call. It takes a flow's key, and answers with any text. */
interface Endpoint {
  CompletionStage<String> call(String key);
}
