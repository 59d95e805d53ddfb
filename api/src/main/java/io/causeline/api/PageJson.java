package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.TextNode;
import io.causeline.ledger.StoredFindings.JsonPage;
import io.causeline.report.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Joins reports into a page, and cuts it up again, with no report's JSON made into objects. */
public final class PageJson {
  private PageJson() {}

  public static byte[] write(JsonPage page) {
    String next = page.next() == null ? "" : ",\"next\":" + TextNode.valueOf(page.next());
    return ("{\"reports\":[" + String.join(",", page.reports()) + "]" + next + "}").getBytes(UTF_8);
  }

  static JsonPage read(byte[] json) {
    List<String> reports = new ArrayList<>();
    String next = null;
    try (JsonParser in = Json.MAPPER.createParser(json)) {
      in.nextToken();
      for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
        in.nextToken();
        if (field.equals("next")) {
          next = in.getText();
        } else if (field.equals("reports")) {
          while (in.nextToken() == JsonToken.START_OBJECT) {
            int from = (int) in.currentTokenLocation().getByteOffset();
            int to = (int) in.skipChildren().currentLocation().getByteOffset();
            reports.add(new String(json, from, to - from, UTF_8));
          }
        } else {
          in.skipChildren();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new JsonPage(reports, next);
  }
}
