package io.causeline.monitor.net;

/** How soon a frame leaves for a peer. */
public enum SendTiming {
  /** Within 20 ms, so that many frames share a write. */
  GATHERED,
  /** With no wait, behind the frames that were sent before it. */
  AT_ONCE,
  /** With no wait, and ahead of the two kinds above. */
  PROMPT,
  /** With no wait, and ahead of any backlog but the frame that is being written. */
  AHEAD
}
