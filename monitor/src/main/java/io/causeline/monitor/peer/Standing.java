package io.causeline.monitor.peer;

/**
 * How far a monitor's checking has come. Times are microseconds of cluster time, and a set of
 * partitions has one bit for each.
 *
 * @param position the time up to which the engine has been fed; 0 before it starts
 * @param progress the time through which the engine could vouch
 * @param able whether its findings are reaching the ledger
 * @param ready the held partitions that it could act for with no gap
 * @param skippedTo where it last skipped to under overload
 * @param checkpoints for each partition, the time of the checkpoint on its disk, or 0
 * @param stepLogMicros how far back its engine can search
 * @param messages how many it has checked since the process began
 */
public record Standing(
    long position,
    long progress,
    boolean able,
    long held,
    long ready,
    long acting,
    long shed,
    long skippedTo,
    long[] checkpoints,
    long stepLogMicros,
    long messages) {

  /** How many monitors hold each partition, and each acknowledged batch. */
  public static final int COPIES = 3;

  private static final long CURRENT_MICROS = 1_500_000;

  /** Before the engine starts. */
  public static Standing starting(long position, long[] checkpoints, long messages) {
    return new Standing(position, 0, false, 0, 0, 0, 0, 0, checkpoints, 0, messages);
  }

  /** Whether it keeps up, and so could take on another's work. */
  public boolean isCurrent(long now) {
    return able && now - position < CURRENT_MICROS;
  }

  /** It has no engine at work yet, though its position may be that of a head start. */
  public boolean isStarting() {
    return progress == 0 && stepLogMicros == 0;
  }

  public boolean holds(int partition) {
    return has(held, partition);
  }

  public boolean acts(int partition) {
    return has(acting, partition);
  }

  public static boolean has(long partitions, int partition) {
    return (partitions & 1L << partition) != 0;
  }
}
