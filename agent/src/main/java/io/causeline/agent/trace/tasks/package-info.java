/**
 * Follows causes through futures, executors, timers and threads.
 *
 * <p>Code that runs later is a {@code Continuation}. It comes after its {@code SetUp}, which is the
 * moment at which the callback was added or the task handed in, and after the {@code Completion} of
 * any future that it waited for. It is recorded only if it then does something that matters, so
 * most callbacks leave no record. {@code Waits} are for code that blocks on a result instead.
 *
 * <p>{@code Promises} and {@code MergedFuture} follow Scala's futures, {@code JdkFutures} the
 * JDK's, and {@code Tasks}, {@code Timers} and {@code Threads} the rest. A task that the
 * application could see again is never wrapped: its set-up lies in an added field ({@code Noted})
 * or in a table.
 *
 * <p>Set-up, completion and callback may each be on another thread. A chain of futures can be
 * endless, so what is kept for one must not grow with its history ({@code Folds}).
 */
package io.causeline.agent.trace.tasks;
