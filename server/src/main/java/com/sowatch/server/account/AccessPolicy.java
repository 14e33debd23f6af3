package com.sowatch.server.account;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.auth.Token;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides who gets which peer id and which titles. Thread-safe. */
interface AccessPolicy {
  /** What one request may have: a peer id, and the titles whose names match. */
  record Entitlement(long peerId, Predicate<String> titleFilter) {
    /** The message omits the name, which a request by id must not reveal. */
    void checkTitle(String name) throws HttpError {
      if (!titleFilter.test(name)) {
        throw new HttpError(403, "the login token does not grant this title");
      }
    }
  }

  /** Authorizes a credential. {@code previous} is the caller's authentic one, perhaps expired. */
  Entitlement authorizeCredential(HttpCall call, @Nullable Token previous)
      throws HttpError, InterruptedException;

  /** Returns the titles of a caller that may have no peer id. */
  default Entitlement authorizeTitles(HttpCall call) throws HttpError, InterruptedException {
    return new Entitlement(0, _ -> true);
  }

  /** Returns whether the caller proves that it was granted {@code name}, perhaps no longer. */
  default boolean hasGrantedTitle(HttpCall call, String name) {
    return true;
  }

  /** Authorizes a descriptor. {@code viewer} is the caller's authentic, unexpired credential. */
  Entitlement authorizeDescriptor(HttpCall call, Token viewer)
      throws HttpError, InterruptedException;

  static HttpError rejectRevokedUser() {
    return new HttpError(403, "the operator has revoked this user's access");
  }

  static HttpError rejectRevokedId() {
    return new HttpError(401, "the credential's peer id is revoked; get a new credential");
  }
}
