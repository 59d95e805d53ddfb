/**
 * Kafka's records and journals' events, between their fetch and their use. An {@code Element}
 * counts as read only when the application is handed it.
 */
package io.causeline.agent.trace.fetched;
