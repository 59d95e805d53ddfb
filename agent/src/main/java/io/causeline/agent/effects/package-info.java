/**
 * Follows the libraries that run tasks and join results in their own way: cats-effect, ZIO, Reactor
 * and Kotlin's coroutines.
 *
 * <p>A {@code Fiber} is a chain of callbacks. What one fiber leaves for another, as a promise's
 * value or a message in its inbox, holds the past of whoever made it ({@code Results}).
 */
package io.causeline.agent.effects;
