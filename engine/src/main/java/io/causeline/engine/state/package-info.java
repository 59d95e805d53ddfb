/**
 * Where a partition keeps its keys. A key's events, and what is known of its open triggers, lie in
 * one row of words outside the heap. A row is copied out to be judged, and copied back.
 */
package io.causeline.engine.state;
