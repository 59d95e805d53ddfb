package io.causeline.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.causeline.report.Json;
import io.causeline.report.study.Mapped;
import io.causeline.report.study.Period;
import io.causeline.report.study.Progress;
import io.causeline.report.study.Study;
import io.causeline.report.study.Suggested;
import io.causeline.report.study.Tried;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's calls for studies. Each waits for its result, and passes on how far that has come. */
public final class StudiesClient {
  public static final String TRY = "/api/v1/rules/try";
  public static final String SUGGEST = "/api/v1/rules/suggest";
  public static final String MAP = "/api/v1/map";

  private final ApiClient client;
  private final Consumer<Progress> onProgress;

  public StudiesClient(ApiClient client, Consumer<Progress> onProgress) {
    this.client = client;
    this.onProgress = onProgress;
  }

  public Tried tryRules(Study.OfRules file) {
    var body = new Requests.ApplyRules(file.name(), file.text());
    return await(TRY + "?", body, file.period(), Tried.class);
  }

  public Mapped map(Study.OfMessages study) {
    return await(
        MAP + "?" + Query.parameter("message", study.start()), null, study.period(), Mapped.class);
  }

  public Suggested suggest(Study.OfFlows study) {
    String path = SUGGEST + "?limit=" + study.limit() + Query.parameter("key", study.key());
    return await(path, null, study.period(), Suggested.class);
  }

  /** Another monitor may have to begin again, so later requests give the first one's times. */
  private <T> T await(String path, @Nullable Object body, Period period, Class<T> type) {
    JsonNode answer = client.ask(path + parameters(period), body);
    while (answer.has("progress")) {
      Progress progress = Json.MAPPER.convertValue(answer.get("progress"), Progress.class);
      onProgress.accept(progress);
      String times = parameters(new Period(null, progress.from(), progress.to(), null));
      answer = client.ask(path + times + Query.parameter("job", progress.job()), body);
    }
    return Json.MAPPER.convertValue(answer, type);
  }

  private static String parameters(Period period) {
    return Query.parameter("since", period.since())
        + Query.parameter("from", period.from())
        + Query.parameter("to", period.to())
        + Query.parameter("for", period.lasting());
  }
}
