/**
 * Gives the engine's stories their threads, the other monitors and the ledger. All of it may wait,
 * and all of it pauses while checking is late.
 */
package io.causeline.monitor.story;
