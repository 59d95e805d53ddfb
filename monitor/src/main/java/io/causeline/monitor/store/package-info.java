/**
 * The second stage keeps pieces: the newest in memory, and all of them on disk up to a set age and
 * size. It also fetches what a slice lacks from the other monitors, and answers their fetches.
 */
package io.causeline.monitor.store;
