package com.sowatch.protocol.wire;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;

/** An exchange whose sender has proved its credential and has a role that may send it. */
public final class AuthorizedExchange {
  private final Credential credential;
  private final Exchange exchange;

  private AuthorizedExchange(Credential credential, Exchange exchange) {
    this.credential = credential;
    this.exchange = exchange;
  }

  /** Checks the role of {@code credential}, which the caller has verified. */
  public static AuthorizedExchange authorize(Credential credential, Exchange exchange)
      throws RejectedException {
    Role role = credential.token().role();
    if (role == Role.OPERATOR) {
      throw new RejectedException(RejectionCause.WRONG_ROLE, "an operator sends no exchanges");
    }
    if (role == Role.SERVER && exchange.demand() != null) {
      throw new RejectedException(RejectionCause.WRONG_ROLE, "a server sends no demand");
    }
    return new AuthorizedExchange(credential, exchange);
  }

  public Credential getCredential() {
    return credential;
  }

  public Exchange getExchange() {
    return exchange;
  }
}
