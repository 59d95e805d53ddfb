/** Whose code a behavior or a task is: the application's, the framework's or a library's. */
package io.causeline.agent.trace.code;
