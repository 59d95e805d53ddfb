/** The ledger's database and its other files. Nothing here knows what they mean. */
package io.causeline.ledger.disk;
