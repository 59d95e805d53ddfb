/** Posts reports and gaps to their receivers, at least once. */
package io.causeline.api.webhook;
