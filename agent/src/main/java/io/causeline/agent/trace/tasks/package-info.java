/**
 * Follows causes through executors ({@code Tasks}), {@code Timers}, circuit breakers and Guava's
 * futures. Each makes a set-up, and later runs a continuation of it.
 *
 * <p>A task that the application could see again is never wrapped: its set-up lies in an added
 * field ({@code Noted}) or in a table. Set-up, completion and callback may each be on another
 * thread.
 */
package io.causeline.agent.trace.tasks;
