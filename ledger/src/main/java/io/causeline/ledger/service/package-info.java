/** The {@code Ledger} that a monitor runs. It joins the other packages. */
package io.causeline.ledger.service;
