/** Writes a node's records as a batch of columns, and reads one back. */
package io.causeline.wire.batch;
