/**
 * The replicated state: what a prefix of the committed entries adds up to. {@code Store} takes an
 * entry, {@code State} runs each of its {@code Command}s, and the classes named {@code ...Writer}
 * merge findings into the {@code Database}, whose keys {@code Layout} lists. {@code Head} is the
 * small part that is written with every entry. {@code ArchiveReader} answers queries from one
 * moment of the database.
 *
 * <p>One thread writes at a time, and any may read.
 *
 * <p>Every voter must get the same result from the same entries. So nothing that applies an entry
 * reads a clock or draws a random number, and a command runs whole or not at all. A command that
 * fails is refused or replaced by a gap ({@code SubstituteGaps}), since an exception would stop
 * every monitor at the same entry for good. Only a failure of the disk gets out.
 *
 * <p>The names of commands, of stored records' fields and of keys are the stored format. Changing
 * one, or what a command does, needs a new {@code Format}.
 */
package io.causeline.ledger.store;
