/**
 * What slices' owners and keys' owners send each other. A key's owner asks for a slice's cells, and
 * puts questions about records. It asks again if it hears nothing, so a slice's owner keeps no
 * promise and any message may be lost.
 */
package io.causeline.engine.protocol;
