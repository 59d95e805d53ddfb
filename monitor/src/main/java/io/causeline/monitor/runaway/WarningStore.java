package io.causeline.monitor.runaway;

/** Keeps what {@link Runaways} knows through a restart. */
public interface WarningStore {
  /** What was last saved, or no bytes. */
  byte[] load();

  /** It never waits for the disk. */
  void save(byte[] warnings);
}
