/**
 * Tells the story of one key or actor from the records that the monitors keep anyway. One monitor
 * asks, and all answer. Both do so on threads of their own, which may wait.
 */
package io.causeline.engine.story;
