package io.causeline.monitor.check;

import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Situation;
import io.causeline.engine.slice.SliceOwner;
import io.causeline.monitor.peer.Calm;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.placement.Assignment;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the half of the engine that links slices. One thread calls {@link #tick}. */
public final class SliceStage {
  private final Surroundings around;
  private final Situations situations;
  private final Supplier<SliceOwner> owners;
  private final BooleanSupplier calm;
  private final Mailbox mailbox;
  private @Nullable SliceOwner owner;
  private long earlierMessages;
  private long earlierRecords;
  private volatile long messages;
  private volatile long records;

  public SliceStage(
      Surroundings around,
      Rulebook rulebook,
      Supplier<Assignment> assignment,
      Supplier<SliceOwner> owners,
      BooleanSupplier calm,
      HeapPool.Share mail) {
    this.around = around;
    this.owners = owners;
    this.calm = calm;
    situations = new Situations(around, rulebook, assignment);
    mailbox = new Mailbox(mail);
  }

  /** Any thread may call it. */
  public void receive(String from, byte[] message) {
    mailbox.add(from, message);
  }

  /** How many messages this process has linked. Any thread may ask. */
  public long messages() {
    return messages;
  }

  /** How many records this process has linked. Any thread may ask. */
  public long records() {
    return records;
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  public long tick() {
    Situation situation = situations.now();
    if (situation == null) {
      return situations.microsToNextTurn();
    }
    try {
      owner = owner != null ? owner : owners.get();
      mailbox.drainTo(owner::receive);
      boolean more = owner.tick(situation);
      messages = earlierMessages + owner.messages();
      records = earlierRecords + owner.records();
      if (more) {
        return 0;
      }
      // While the cluster is calm, no message wakes this stage.
      return calm.getAsBoolean()
          ? Calm.microsUntilRead(1, situation.now())
          : situations.microsToNextTurn();
    } catch (Throwable failure) {
      // Whatever it was, the engine may have stopped between two steps that belong together.
      owner = null;
      earlierMessages = messages;
      earlierRecords = records;
      around.counters().add(Counters.Count.ENGINE_RESTARTS);
      around.counters().bug(failure);
      return situations.microsToNextTurn();
    }
  }
}
