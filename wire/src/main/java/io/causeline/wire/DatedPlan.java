package io.causeline.wire;

/**
 * A plan with the time at which its version was applied. A rollback of the monitors' disks gives
 * out version numbers again, and only this time then tells two plans apart.
 *
 * @param appliedAt 0 from a stand-in for the monitors, as in a benchmark
 */
public record DatedPlan(CapturePlan plan, long appliedAt) {
  public static byte[] encode(byte[] plan, long appliedAt) {
    return new ByteWriter().raw(plan, 0, plan.length).int64(appliedAt).toArray();
  }

  public static DatedPlan decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new DatedPlan(CapturePlan.read(in), in.remaining() == 0 ? 0 : in.int64());
  }
}
