/** The rings and spools that dead JVMs have left, and how to ship what they hold. */
package io.causeline.recorder.shipper.recovery;
