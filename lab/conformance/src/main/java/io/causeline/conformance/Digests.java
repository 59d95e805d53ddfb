package io.causeline.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.engine.gap.Ids;
import io.causeline.report.Json;
import io.causeline.verifier.Claims;
import java.util.stream.LongStream;

/**
 * Prints a hash of each case's reports and gaps, ids included, so that two builds can be compared.
 * Arguments: {@code COUNT FIRST_SEED}. {@code -Ddigests.without=FIELD,...} leaves out fields that
 * only one build has.
 */
public final class Digests {
  private Digests() {}

  public static void main(String[] args) {
    long first = Long.parseLong(args[1]);
    LongStream.range(first, first + Long.parseLong(args[0]))
        .parallel()
        .mapToObj(Digests::line)
        .forEachOrdered(System.out::println);
  }

  private static String line(long seed) {
    Case.Result result = Case.of(seed).run();
    Claims claims = result.claims();
    return "seed %d faults %d reports %d %s gaps %d %s"
        .formatted(
            seed,
            result.faults().size(),
            claims.reports().size(),
            hash(claims.reports()),
            claims.gaps().size(),
            hash(claims.gaps()));
  }

  private static String hash(Object claims) {
    JsonNode json = Json.MAPPER.valueToTree(claims);
    for (String field : System.getProperty("digests.without", "").split(",", -1)) {
      for (JsonNode parent = json.findParent(field);
          parent != null;
          parent = json.findParent(field)) {
        ((ObjectNode) parent).remove(field);
      }
    }
    return Ids.of(json.toString());
  }
}
