/** The commands that check, install and list rules. */
package io.causeline.cli.rules;
