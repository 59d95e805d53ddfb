package io.causeline.engine.plan;

import io.causeline.wire.Homes;

/**
 * The identity of an entity or a persistent actor is a {@linkplain io.causeline.wire.batch.IdCodes
 * secret code} of its name, with its {@linkplain Homes home} in the low bits.
 *
 * <p>One actor system runs one incarnation at a time. So records with equal identities on one node
 * are in one order, and for all others a name proves nothing: those that are equal but for the
 * system's number are <em>namesakes</em>, whose order needs evidence.
 */
public final class Identities {
  private Identities() {}

  public static long of(long name, int home) {
    return namesakes(name) ^ home;
  }

  /** What an actor has in common with all that may be its other incarnations. */
  public static long namesakes(long identity) {
    return identity & -Homes.NUMBERS;
  }

  /**
   * Whether this is an entity with that {@linkplain RecordType#address address}, in any cluster.
   */
  public static boolean hasAddress(long identity, long address) {
    return (identity ^ address) >>> Homes.BITS == 0;
  }

  public static int home(long identity, int realm) {
    return Homes.of(realm, (int) (identity - namesakes(identity)));
  }

  /** The key under which slices list the namesakes' starts, stops and states at either. */
  public static long livesKey(long identity) {
    return namesakes(identity);
  }

  /** The key under which slices list the namesakes' last record in each piece. */
  public static long activityKey(long identity) {
    return namesakes(identity) + 1;
  }
}
