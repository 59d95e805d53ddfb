/** Keeps recent slices in memory, and answers the questions that searches put to them. */
package io.causeline.engine.slice.answer;
