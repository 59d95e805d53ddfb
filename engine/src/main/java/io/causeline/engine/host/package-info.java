/**
 * What the engine needs of the process that runs it. The engine does no I/O and has no clock, so
 * time, the ledger's state, threads and messages all come through these types. A monitor gives it a
 * real machine, and tests give it a simulated one.
 */
package io.causeline.engine.host;
