/**
 * Slices that have left memory: stores them in the archive, keeps enough copies of each, and
 * answers questions from the archive or the log.
 */
package io.causeline.engine.slice.stored;
