/** What monitors say of themselves and of their Raft group. Some of it is stored. */
package io.causeline.ledger.group;
