package io.causeline.engine.host;

/**
 * How far a partition had come when a key's judging began. It stays so while the key waits.
 *
 * @param lastSlice the last slice that it has taken
 * @param frontier events up to this time are judged. All that came before them is in those slices
 * @param previousFrontier every key, or this one if it has waited, was judged through this time
 * @param horizon records with this clock or an earlier one are sought in the monitors' archives
 */
public record Moment(long lastSlice, long frontier, long previousFrontier, long horizon) {}
