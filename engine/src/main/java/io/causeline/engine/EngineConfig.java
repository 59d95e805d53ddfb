package io.causeline.engine;

import java.nio.LongBuffer;
import java.util.concurrent.Executor;

/** An engine's limits and resources. An engine reads them once, when it is made. */
public final class EngineConfig {
  /** Heap for the step log. When it is used up, the log gets shorter. */
  public final long stepLogBytes;

  /** How long the step log is kept if memory allows. */
  public long stepLogMicros = 60_000_000;

  /** The most records that one search may visit. */
  public int searchBudget = 400_000;

  /** What one clause's reports may hold. Further violations get a gap. */
  public int chainEventsPerSecond = 5_000;

  public StateMemory stateMemory = LongBuffer::allocate;

  /** How many tasks the engine may give {@link #executor} at once, counting the caller. */
  public int threads = 1;

  public Executor executor = Runnable::run;

  public EngineConfig(long stepLogBytes) {
    this.stepLogBytes = stepLogBytes;
  }
}
