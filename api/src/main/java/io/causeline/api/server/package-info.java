/** Serves the HTTP API, the web page and the metrics. */
package io.causeline.api.server;
