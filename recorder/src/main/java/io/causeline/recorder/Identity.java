package io.causeline.recorder;

/**
 * What lets a node be resumed at any monitor.
 *
 * @param cluster 0, like {@code node}, until the node is registered
 * @param keyPrint the fingerprint of its hash key
 */
record Identity(String name, long token, long cluster, int node, long keyPrint) {}
