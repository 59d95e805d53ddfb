/**
 * Records the crossings between services: Kafka, journals' queries, and HTTP and gRPC calls. {@code
 * Crossings} records each end as a write or a read, within what the thread is doing.
 *
 * <p>Nothing is added to a Kafka record or a journal's event. Both ends record its position ({@code
 * KafkaWrite}, {@code KafkaPoll}, {@code Queries}), and the monitors join them.
 *
 * <p>A {@code Call} to a listed host carries a signed stamp ({@code StampHeaders}). Any other is
 * only an exit and an entrance, which makes the order across it unknown.
 *
 * <p>A library's I/O threads, pools and connections serve many requests, and must order none of
 * them. These hooks rest on the libraries' private code, so {@code Library} checks each one's
 * version, and that its hooks fire.
 */
package io.causeline.agent.trace.services;
