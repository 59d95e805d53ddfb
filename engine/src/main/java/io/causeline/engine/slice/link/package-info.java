/**
 * Decodes one sealed slice, joins its sends to their receives, and writes its cells with their
 * witnesses. {@code Linker} is the way in.
 */
package io.causeline.engine.slice.link;
