/**
 * The memory between the application's threads and the sender. A {@code Segment} is all of it, and
 * a {@code SegmentFile} lets two processes map it. It holds only numbers, so it can be read after
 * either process has died.
 *
 * <p>Any number of threads write records to the {@code Ring}, and one {@code RingReader} takes them
 * in the order in which their slots were claimed. A thread claims its slot before it reads the
 * clock. So a reader that reads the time and then the tail knows that no later record is earlier
 * than that time, which lets a batch say how far it is complete.
 *
 * <p>A writer never waits. If the ring is full, it raises a flag in {@code Losses}, and the sender
 * declares a loss for its whole batch. A record that may yet be withdrawn has a {@code Hold}, which
 * the two sides settle by compare-and-set.
 *
 * <p>The sender writes back only little, such as the {@code SharedClock}'s offset and how far it
 * has read.
 */
package io.causeline.recorder.ring;
