/** {@code gate}, which runs an application's tests under a cluster of their own. */
package io.causeline.cli.gate;
