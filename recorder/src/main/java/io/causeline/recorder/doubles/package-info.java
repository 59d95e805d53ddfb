/** Stand-ins for real nodes, which tests, the simulator and benchmarks use. */
package io.causeline.recorder.doubles;
