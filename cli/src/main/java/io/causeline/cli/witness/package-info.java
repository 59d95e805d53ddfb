/** {@code witness}, which tells the monitors of the nodes whose end Kubernetes has seen. */
package io.causeline.cli.witness;
