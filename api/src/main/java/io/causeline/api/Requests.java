package io.causeline.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.causeline.ledger.Revocation;
import io.causeline.wire.ContainerRun;
import io.causeline.wire.Origin;
import java.util.List;

/** The small JSON bodies that the client and the server share. */
public final class Requests {
  public static final int BYTES_MOST = 4 << 20;
  public static final int PAGE_MOST = 500;

  /** The header with a {@link io.causeline.ledger.Basis}, or with an outage's number. */
  public static final String BASIS = "Causeline-Basis";

  /** The headers with a change's note, and with the person for whom it is sent. */
  public static final String NOTE = "Causeline-Note";

  public static final String FOR = "Causeline-For";

  /** The header that confines a change to these sets. */
  public static final String SETS = "Causeline-Sets";

  private Requests() {}

  public static String checkedGroupId(String given) {
    if (!given.matches("[0-9a-f]{6,32}")) {
      throw Refusal.badInput(
          "'"
              + given
              + "' is no group's id, which is 32 hexadecimal digits or the first 6 or more");
    }
    return given;
  }

  public record ApplyRules(String name, String text) {}

  public record Revoke(List<Revocation> certificates) {}

  public record Nothing() {}

  public record GivenUp(List<String> ids) {}

  public record Revert(int version) {}

  public record AddWebhook(String url) {}

  public record SetLink(String name, String url) {}

  /** 0 seconds is a mute with no end. */
  public record Mute(long seconds, String note) {}

  public record Resolve(String note) {}

  public record Id(String id) {}

  public record SetSwitch(Switch.Scope scope, String name, boolean on) {}

  /** Names a node or a monitor. */
  public record Named(String name) {}

  /** One run of a node. */
  public record Run(int id) {}

  public record EndSeen(int id, Origin.SeenEnd end) {}

  public record Expected(String name, ContainerRun run, long agoMillis) {}

  public record Replace(String name, String with) {}

  public record Recover(
      List<String> lost, @JsonSetter(nulls = Nulls.AS_EMPTY) List<Revocation> revoked) {}

  public record DeleteReports(List<String> ids) {}

  /** The number of the latest change, or of the present outage. */
  public record Numbered(long number) {}

  public record Founded(boolean founded) {}

  public record Deleted(long deleted) {}

  public record Failure(String error) {}
}
