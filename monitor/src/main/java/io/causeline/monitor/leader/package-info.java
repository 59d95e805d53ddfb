/**
 * The duties of the monitor that leads the ledger. It says which monitors work and which nodes are
 * silent, keeps the ledger's time fresh, and flags what will not be checked in time. Every monitor
 * has these classes, since any may come to lead.
 */
package io.causeline.monitor.leader;
