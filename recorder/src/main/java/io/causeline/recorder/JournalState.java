package io.causeline.recorder;

/**
 * The fields of a mark that {@link io.causeline.wire.Mark#hasJournalState}.
 *
 * @param state a code of a persistence id and a sequence number
 * @param writer a code of who wrote the event with that number, or 0 if that is unknown
 * @param age of a recovered event, in milliseconds; 0 if that is unknown
 */
public record JournalState(long state, long writer, long age) {
  public JournalState(long state, long writer) {
    this(state, writer, 0);
  }
}
