/**
 * The last stage keeps each partition's state on three disks. A <em>chain</em> is one whole
 * checkpoint and the changes after it. The partition's owner writes it, and heartbeats say how much
 * of which chain each monitor has. Backups and new owners pull what they lack from whoever has the
 * latest, so a lost message or a dead sender needs no handling of its own.
 */
package io.causeline.monitor.checkpoint;
