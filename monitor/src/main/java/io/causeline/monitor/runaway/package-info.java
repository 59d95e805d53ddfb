/**
 * Keeps an input that has killed or stalled two monitors from stopping a third.
 *
 * <p>A monitor that runs out of heap has no last words. So its {@link
 * io.causeline.monitor.runaway.Lookout} warns the others as soon as a piece of work runs away, and
 * takes the warning back when that work ends. Work that is under two warnings is given up. A
 * monitor that is merely killed leaves no warning. See journal/decisions/runaway-work.md.
 */
package io.causeline.monitor.runaway;
