/**
 * The first stage. A <em>piece</em> is one node's batch for one slice of time. This package knows
 * which pieces a monitor holds, and decides when a slice has all that it will get.
 */
package io.causeline.engine.pieces;
