/**
 * What a partition has not seen of the run. The absence of an event or an order is evidence only
 * where this package knows of no loss.
 */
package io.causeline.engine.loss;
