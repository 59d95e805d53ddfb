/**
 * Says which monitor does what. Every slice and every partition has a fixed order of the members,
 * and its work falls to the first of them that the ledger lists as a worker, unless that has
 * lowered its share and passes it on. So monitors agree without asking each other, and a failure
 * moves only the failed monitor's work.
 */
package io.causeline.monitor.placement;
