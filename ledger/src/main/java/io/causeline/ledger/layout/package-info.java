/** Commands, keys and values as they are stored. A change needs a new {@code Format}. */
package io.causeline.ledger.layout;
