package io.causeline.agent.trace;

/**
 * Reads of a future's result by code that set no callback: {@code join}, {@code Await} and more.
 */
public final class Waits {
  private Waits() {}

  /** Notes that the running code has made a future, whose completion may then cause its sends. */
  public static void made(Object future) {
    Outcomes.noted(future).causelineMadeBy(Frames.current().top().turn());
  }

  /** Notes that the running code has read the result of a complete future. */
  public static void read(Object future) {
    Object note = Outcomes.get(future);
    if (note != null && !isOutside(future, note)) {
      readNoted(future);
    }
  }

  /** Whether threads with no past made the future and completed it, so that it orders nothing. */
  private static boolean isOutside(Object future, Object note) {
    return note instanceof Completion completion
        && completion.pastless
        && Frames.isThreads(Outcomes.noted(future).causelineMaker());
  }

  private static void readNoted(Object future) {
    Frame frame = Frames.current().top();
    if (frame.resultFrom() == future || !frame.isRecorded()) {
      return;
    }
    boolean made = Outcomes.noted(future).causelineMaker() == frame.turn();
    for (Completion send = Outcomes.of(future); send != null; send = send.also) {
      if ((send.hasPast() ? !frame.follows(send) : made && frame.mode != Frame.Mode.THREAD)
          && (frame.isNews(send.record, send.tick, made) || send.awaitsReceiver())) {
        frame.receive(send.messageForRead(), send.record, send.tick, send.thread, made);
      }
    }
  }
}
