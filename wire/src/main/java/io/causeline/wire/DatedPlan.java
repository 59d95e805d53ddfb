package io.causeline.wire;

/**
 * A plan with the time at which its version was applied. A rollback of the monitors' disks gives
 * out version numbers again, and only this time then tells two plans apart.
 *
 * @param appliedAt 0 if the monitor has not said
 */
public record DatedPlan(CapturePlan plan, long appliedAt) {
  /** The time comes last, where agents before 0.7.0 do not look. */
  public static byte[] encode(byte[] plan, long appliedAt) {
    return new ByteWriter().raw(plan, 0, plan.length).int64(appliedAt).toArray();
  }

  public static DatedPlan decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new DatedPlan(CapturePlan.read(in), in.remaining() == 0 ? 0 : in.int64());
  }
}
