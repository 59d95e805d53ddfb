/**
 * The verdicts. A key is judged when it has new events or a timer goes off, and each of its open
 * triggers is then judged afresh from the events that the key holds. Order is proved from the
 * events' witnesses where it can be, and asked of the slices where it cannot. Nothing here knows of
 * other monitors, of takeover or of overload: those reach it only as losses.
 */
package io.causeline.engine.judge;
