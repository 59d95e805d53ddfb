/** Signs people in to the web page with OpenID Connect, and says what each may change. */
package io.causeline.api.signin;
