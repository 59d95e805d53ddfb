/** What every command prints with. Users' text never acts on the terminal. */
package io.causeline.cli.terminal;
