/**
 * The second stage, which one monitor does for each slice of time. It decodes the slice's pieces
 * once, sends each event that a rule names to its key's owner with the witnesses that the slice has
 * for it, and afterwards answers questions about the slice's records. It judges nothing.
 */
package io.causeline.engine.slice;
