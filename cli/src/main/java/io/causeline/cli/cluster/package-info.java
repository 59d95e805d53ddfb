/** Runs a monitor or a local cluster, and finds the cluster that a command talks to. */
package io.causeline.cli.cluster;
