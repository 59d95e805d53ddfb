/**
 * Finds the rings and spools of dead JVMs, ships what they hold, and tells the monitors how each
 * ended.
 */
package io.causeline.recorder.shipper.recovery;
