/**
 * The third stage runs the engine. {@link io.causeline.monitor.check.SliceStage} runs the half that
 * links slices, and {@link io.causeline.monitor.check.KeyStage} the half that judges keys, whose
 * findings the outbox takes to the ledger. Each half has a thread of its own, and is replaced whole
 * if it fails.
 */
package io.causeline.monitor.check;
