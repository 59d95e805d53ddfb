/** What is asked about recorded traffic, and the answers: trials, maps and suggestions. */
package io.causeline.report.study;
