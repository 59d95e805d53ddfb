/** Folds a chain for reading. The text, the page, the exports and stories all show this outline. */
package io.causeline.report.outline;
