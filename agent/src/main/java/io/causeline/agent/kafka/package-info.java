/**
 * The hooks on Kafka's clients, and what they keep. Nothing is added to a record: the producer and
 * the consumer each record its position, and the monitors join them.
 */
package io.causeline.agent.kafka;
