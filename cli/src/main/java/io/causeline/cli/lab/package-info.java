/** The commands that test Causeline itself. */
package io.causeline.cli.lab;
