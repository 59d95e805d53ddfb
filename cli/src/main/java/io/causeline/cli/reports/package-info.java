/** The commands that show reports, suspects, gaps and stories, and say where they go. */
package io.causeline.cli.reports;
