/**
 * What monitors know of each other outside the ledger: who is live, how each stands, how far each
 * node has been heard, and what the time is. Heartbeats carry all of it.
 */
package io.causeline.monitor.peer;
