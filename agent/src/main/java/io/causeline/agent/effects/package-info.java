/**
 * Follows the libraries that run tasks and join results in their own way: cats-effect, ZIO, Reactor
 * and Kotlin's coroutines.
 *
 * <p>A {@code Fiber} is a chain of callbacks. What one fiber leaves for another, as a promise's
 * value or a message in its inbox, holds the past of whoever made it ({@code Results}).
 *
 * <p>The joins of RxJava and its like are not followed. {@code SharedState} notices them, and gives
 * what comes out of one an unknown past.
 */
package io.causeline.agent.effects;
