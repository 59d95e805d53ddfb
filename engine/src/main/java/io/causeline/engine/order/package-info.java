/**
 * Exact answers about the order of records, for what an event's witnesses cannot prove.
 *
 * <p>The records are on other monitors. Code here is written as if they were at hand: where one has
 * not been fetched yet, the {@link io.causeline.engine.order.Graph} notes a question and throws
 * {@link io.causeline.engine.order.NotYet}. The key then waits, and is judged again from the top
 * when the answers have come. So a record is here, elsewhere or lost, and only the first and the
 * last ever reach a verdict.
 */
package io.causeline.engine.order;
