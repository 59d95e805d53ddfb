/** What both processes use, and what knows of no record: memory, caches by class, and threads. */
package io.causeline.recorder.base;
