/** What a partition still owes to late checking, and the states from which it can pay that. */
package io.causeline.engine.owner.late;
