/**
 * The slices that one monitor has linked, kept on its disk up to a set age and size.
 *
 * <p>Each slice is stored once, with its <em>keys</em>: the records and actors that it has
 * something to say about. Catalogs list the keys of many slices in order, so a few reads find the
 * few slices of a day that concern one record. This package knows nothing of what a slice or a key
 * means.
 */
package io.causeline.engine.archive;
