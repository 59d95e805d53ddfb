/**
 * What happens to an actor between its steps. When it takes a message or a signal, {@code Arrivals}
 * opens its frame. The rest is about stashes, dead letters and ends: one order that has no message
 * leads from an actor's end to whoever finds it {@code Gone}.
 *
 * <p>Tables that actors share, such as {@code StoppedActors}, are bounded.
 */
package io.causeline.agent.trace.actors;
