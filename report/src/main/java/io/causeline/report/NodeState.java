package io.causeline.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One run of one application JVM, as the ledger knows it. Times are microseconds of cluster time.
 *
 * @param id given by the ledger, from 1, and never reused
 * @param joinedAt no record of the node is earlier
 * @param since if silent, the watermark at which it fell silent; if gone, a time by which it had
 *     certainly stopped; if exited, its last watermark
 * @param begunAt its events may have gone unrecorded from this time until it joined
 * @param origin where its agent says that it runs, for a witness.
 * @param lateSince the watermark of a live node that has long sent no later one, and is still
 *     waited for; else 0. A node that is gone keeps that, or the start of its last silence
 * @param service what its agent says that it is
 * @param version likewise
 */
public record NodeState(
    int id,
    String name,
    long joinedAt,
    Status status,
    long since,
    long begunAt,
    @Nullable String origin,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lateSince,
    @Nullable String service,
    @Nullable String version) {

  public NodeState(
      int id,
      String name,
      long joinedAt,
      Status status,
      long since,
      long begunAt,
      @Nullable String origin) {
    this(id, name, joinedAt, status, since, begunAt, origin, 0, null, null);
  }

  public NodeState(int id, String name, long joinedAt, Status status, long since, long begunAt) {
    this(id, name, joinedAt, status, since, begunAt, null);
  }

  /** A node that may have run for any time before it joined. */
  public NodeState(int id, String name, long joinedAt, Status status, long since) {
    this(id, name, joinedAt, status, since, 0);
  }

  /** Whether more records are to be expected. */
  public enum Status {
    LIVE,
    /** Checking goes on without it, though it may return. */
    SILENT,
    /** It said goodbye, and nothing of it is missing. */
    EXITED,
    /** Its agent or an operator has said that it stopped, with no clean exit. */
    GONE
  }

  public NodeState withOrigin(String text) {
    return new NodeState(
        id, name, joinedAt, status, since, begunAt, text, lateSince, service, version);
  }

  public NodeState withLateSince(long watermark) {
    return new NodeState(
        id, name, joinedAt, status, since, begunAt, origin, watermark, service, version);
  }

  public NodeState deployedAs(@Nullable String itsService, @Nullable String itsVersion) {
    return new NodeState(
        id, name, joinedAt, status, since, begunAt, origin, lateSince, itsService, itsVersion);
  }

  @JsonIgnore
  public boolean isLate() {
    return status == Status.LIVE && lateSince != 0;
  }

  /** Its last watermark if it is late or silent, or was when it was declared gone; else 0. */
  public long unheardSince() {
    return status == Status.SILENT ? since : lateSince;
  }

  public boolean hasEnded() {
    return status == Status.EXITED || status == Status.GONE;
  }
}
