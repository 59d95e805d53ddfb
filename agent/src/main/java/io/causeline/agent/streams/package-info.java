/** The hooks on streams. {@code trace.streams} decides what they mean. */
package io.causeline.agent.streams;
