package io.causeline.bench.agent.app;

/** Work that is done in spurts, each of so many units: messages, callbacks, asks or tasks. */
public interface Workload {
  /** Few enough that their records fit the agent's ring. */
  int units();

  /** Does one spurt, and calls {@code ended} from the thread that finishes it. */
  void spurt(Runnable ended) throws Exception;
}
