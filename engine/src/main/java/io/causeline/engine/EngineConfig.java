package io.causeline.engine;

import java.nio.LongBuffer;
import java.util.concurrent.Executor;

/**
 * An engine's limits and resources.
 *
 * @param stepLogBytes heap for the step log; when it is used up, the log gets shorter
 * @param stepLogMicros how long the step log is kept if memory allows
 * @param searchBudget the most records that one search may visit
 * @param chainEventsPerSecond what one clause's reports may hold; further violations get a gap
 * @param threads how many tasks the engine may give {@code executor} at once, counting the caller
 */
public record EngineConfig(
    long stepLogBytes,
    long stepLogMicros,
    int searchBudget,
    int chainEventsPerSecond,
    StateMemory stateMemory,
    int threads,
    Executor executor) {

  /** One thread, and all state on the heap. */
  public static EngineConfig inMemory(long stepLogBytes) {
    return new EngineConfig(
        stepLogBytes, 60_000_000, 400_000, 5_000, LongBuffer::allocate, 1, Runnable::run);
  }

  public EngineConfig withStepLogMicros(long micros) {
    return new EngineConfig(
        stepLogBytes, micros, searchBudget, chainEventsPerSecond, stateMemory, threads, executor);
  }

  public EngineConfig withSearchBudget(int budget) {
    return new EngineConfig(
        stepLogBytes, stepLogMicros, budget, chainEventsPerSecond, stateMemory, threads, executor);
  }

  public EngineConfig withChainEventsPerSecond(int events) {
    return new EngineConfig(
        stepLogBytes, stepLogMicros, searchBudget, events, stateMemory, threads, executor);
  }

  public EngineConfig withStateMemory(StateMemory memory) {
    return new EngineConfig(
        stepLogBytes, stepLogMicros, searchBudget, chainEventsPerSecond, memory, threads, executor);
  }

  public EngineConfig withThreads(int count, Executor on) {
    return new EngineConfig(
        stepLogBytes, stepLogMicros, searchBudget, chainEventsPerSecond, stateMemory, count, on);
  }
}
