package io.causeline.api;

import java.util.List;

/** The small JSON bodies that the client and the server share. */
final class Requests {
  private Requests() {}

  record ApplyRules(String name, String text) {}

  record SetSwitch(Switch.Scope scope, String name, boolean on) {}

  record NodeGone(String name) {}

  record DeleteReports(List<String> ids) {}

  record Failure(String error) {}
}
