package io.causeline.recorder.shipper.spool;

import java.nio.ByteBuffer;

/**
 * A node's latest plan, as its files name it. After a restore, only this shows that the monitors
 * have the rules under which a dead node recorded.
 */
public record PlanDate(int version, long appliedAt) {
  public static final PlanDate NONE = new PlanDate(0, 0);
  public static final int BYTES = Integer.BYTES + Long.BYTES;

  public static PlanDate read(ByteBuffer in) {
    return new PlanDate(in.getInt(), in.getLong());
  }

  ByteBuffer write(ByteBuffer out) {
    return out.putInt(version).putLong(appliedAt);
  }

  public PlanDate orLater(PlanDate other) {
    return other.version > version ? other : this;
  }
}
