/** The commands that start, attach to, inspect and change a cluster. */
package io.causeline.cli.operate;
