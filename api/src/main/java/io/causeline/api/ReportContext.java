package io.causeline.api;

import io.causeline.ledger.StoredFindings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known around a report now, and is no part of it.
 *
 * @param group null for a suspect
 * @param page its address on the web page
 * @param links what the operator's templates give for it
 */
public record ReportContext(StoredFindings.@Nullable Group group, String page, List<Link> links) {
  /**
   * One way to traces or logs.
   *
   * @param name the template's
   * @param of "trigger", "match", "fork" or a trace's id
   */
  public record Link(String name, String of, String url) {}
}
