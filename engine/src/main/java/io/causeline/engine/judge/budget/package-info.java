/** How much work, time and heap judging may take. */
package io.causeline.engine.judge.budget;
