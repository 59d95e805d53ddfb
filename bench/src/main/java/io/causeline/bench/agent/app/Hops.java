package io.causeline.bench.agent.app;

/** Messages between 500 classic actors with empty handlers. */
public final class Hops implements Workload {
  static final int ACTORS = 500;
  static final int FLOWS = 20;
  static final int HOPS = 400 * Hop.PER_FLOW;

  private final Freight freight = new Freight(ACTORS, 1, HOPS, 0, 0, 0, this::arrived);
  private volatile Runnable ended = () -> {};
  private int arrivals;

  @Override
  public int units() {
    return FLOWS * HOPS;
  }

  @Override
  public void spurt(Runnable ended) {
    this.ended = ended;
    for (int flow = 0; flow < FLOWS; flow++) {
      freight.accept(0);
    }
  }

  private void arrived(long unusedDueAt) {
    if (++arrivals % FLOWS == 0) {
      ended.run();
    }
  }
}
