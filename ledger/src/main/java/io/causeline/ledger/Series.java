package io.causeline.ledger;

/**
 * The findings of one engine, each of which counts on all before it. Once the ledger has refused
 * one it stores no later one, apart from their reports. The engine must then start again from its
 * checkpoints, as after a crash.
 */
public final class Series {
  private volatile boolean refused;

  public boolean isRefused() {
    return refused;
  }

  public void refuse() {
    refused = true;
  }
}
