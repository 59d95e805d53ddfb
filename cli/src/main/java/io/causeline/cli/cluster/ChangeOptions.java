package io.causeline.cli.cluster;

import io.causeline.api.ApiClient;
import java.io.IOException;
import picocli.CommandLine.Option;

/** For a command that changes a cluster. */
public final class ChangeOptions extends ClusterOptions {
  @Option(
      names = "--note",
      paramLabel = "TEXT",
      description = "Why, such as a ticket's number. 'audit' shows it.")
  public String note = "";

  @Override
  public ApiClient client() throws IOException {
    return super.client().noting(note).forOneCommand();
  }
}
