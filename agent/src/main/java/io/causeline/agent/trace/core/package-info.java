/**
 * What runs for every message and callback: a thread's {@code Frames}, an actor's {@code
 * Activation} with its short path, the {@code Lane}, and a callback's {@code Continuation}.
 */
package io.causeline.agent.trace.core;
