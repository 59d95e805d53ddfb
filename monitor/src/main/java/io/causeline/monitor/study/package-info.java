/** Runs the studies of recorded traffic that clients ask for, in a monitor's spare time. */
package io.causeline.monitor.study;
