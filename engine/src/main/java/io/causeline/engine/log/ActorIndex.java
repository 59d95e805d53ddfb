package io.causeline.engine.log;

import java.util.Arrays;

/** Finds records by their actor. It is striped, so that each thread can fill a part. */
public final class ActorIndex {
  private final Incarnations[] incarnations;
  private final LatestSteps[] latestSteps;

  public ActorIndex(StepLog log, int stripes) {
    incarnations = new Incarnations[stripes];
    latestSteps = new LatestSteps[stripes];
    Arrays.setAll(incarnations, stripe -> new Incarnations(log));
    Arrays.setAll(latestSteps, stripe -> new LatestSteps(log));
  }

  public int stripe(long key) {
    return (int) ((key >>> 32) * incarnations.length >>> 32);
  }

  public Incarnations incarnations(int stripe) {
    return incarnations[stripe];
  }

  public LatestSteps latestSteps(int stripe) {
    return latestSteps[stripe];
  }

  /** Forgets a stripe's expired records. */
  public void purge(int stripe) {
    incarnations[stripe].purge();
    latestSteps[stripe].purge();
  }
}
