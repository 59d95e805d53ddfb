/**
 * The installed rules in the form that both halves of the engine work from. Each clause is a {@link
 * io.causeline.engine.plan.Check}, each of its patterns fills a {@link
 * io.causeline.engine.plan.Slot}, and a {@link io.causeline.engine.plan.Route} tests one pattern
 * against one type of record. What a slice's owner sends with an event follows from its slots, so
 * no rule is a special case.
 */
package io.causeline.engine.plan;
