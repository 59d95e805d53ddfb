/**
 * The third stage, which one monitor does for each partition of the keys. It asks for each slice's
 * cells in order, has them judged, and says how far it can vouch. A partition's state follows from
 * the slices that it has taken, so a takeover, a move and late checking are all the same thing: a
 * {@link io.causeline.engine.owner.Pass} that starts from a checkpoint.
 */
package io.causeline.engine.owner;
