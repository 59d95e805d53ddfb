/**
 * Follows each element through a stream, so that what the stream does for it has that element's
 * causes, and not those of all that its actor has received.
 *
 * <p>One {@code StreamActor} runs its stages one at a time, and each stage has at most one element
 * in hand. {@code StageKind} says how a stage's output relates to its input, and {@code
 * StreamStage} applies that, with {@code BufferedElements}, {@code ElementGroup} and {@code
 * AwaitedResult} for stages that hold several. Only the stream's own actor touches this state.
 *
 * <p>Pekko HTTP runs each connection in a stream, so {@code HttpConnection} and {@code
 * ServedConnection} are here too.
 *
 * <p>Behind a stage of no known kind, an element's causes are unknown. Its order is still that of
 * the actor's steps.
 */
package io.causeline.agent.trace.streams;
