package io.causeline.api;

import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;

/** The small JSON bodies that the client and the server share. */
final class Requests {
  static final int BYTES_MOST = 4 << 20;

  /** The header with a {@link io.causeline.ledger.Basis}, or with an outage's number. */
  static final String BASIS = "Causeline-Basis";

  private Requests() {}

  record ApplyRules(String name, String text) {}

  record Nothing() {}

  record Revert(int version) {}

  record AddWebhook(String url) {}

  record SetLink(String name, String url) {}

  /** 0 seconds is a mute with no end. */
  record Mute(long seconds, String note) {}

  record Resolve(String note) {}

  record Id(String id) {}

  record SetSwitch(Switch.Scope scope, String name, boolean on) {}

  /** Names a node or a monitor. */
  record Named(String name) {}

  /** One run of a node. */
  record Run(int id) {}

  record EndSeen(int id, Origin.SeenEnd end) {}

  record Expected(String name, ContainerRun run, long agoMillis) {}

  record Replace(String name, String with) {}

  record Recover(List<String> lost) {}

  record DeleteReports(List<String> ids) {}

  /** The number of the latest change, or of the present outage. */
  record Numbered(long number) {}

  record Founded(boolean founded) {}

  record Deleted(long deleted) {}

  record Failure(String error) {}
}
