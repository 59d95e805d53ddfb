package io.causeline.agent.trace.core;

import io.causeline.recorder.base.Sites;
import io.causeline.recorder.jit.DontInline;

/**
 * Notes which line of the application is calling the framework, for as long as that call lasts. The
 * number of a line that only asks for a later send or write is negated, and is kept with whatever
 * will make that.
 */
public final class CallSites {
  /** Something that the framework makes for a later send or write. */
  public interface Sited {
    int causelineSite();

    void causelineSite(int site);
  }

  private CallSites() {}

  /**
   * The application's woven code calls this before a call, and with no site after it. That brings
   * back the line of an outer call, whose function may be making its message.
   */
  @DontInline
  public static void at(int site) {
    try {
      Lane lane = Frames.withLane();
      int outer = lane.outerSite;
      lane.outerSite = site == Sites.NONE ? Sites.NONE : Math.max(Sites.NONE, lane.context.site);
      lane.context.site = site == Sites.NONE ? outer : site;
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  /** The line that is asking for something later, if one is. */
  public static int ofLater() {
    return ofLater(Frames.withLane().context.site);
  }

  public static int ofLater(int noted) {
    return Math.max(Sites.NONE, -noted);
  }
}
