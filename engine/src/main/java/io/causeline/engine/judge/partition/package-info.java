/** What judging keeps for a whole partition: its counts, its findings and its waits. */
package io.causeline.engine.judge.partition;
