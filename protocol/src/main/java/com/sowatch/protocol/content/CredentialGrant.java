package com.sowatch.protocol.content;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.auth.Credential;

/**
 * A viewer's credential, as the account service issues it.
 *
 * @param validitySeconds counted from the response, so that renewal needs no accurate wall clock
 */
public record CredentialGrant(Credential credential, long validitySeconds) {
  record Document(String credential, long validitySeconds) {}

  public CredentialGrant {
    Arguments.checkRange("validitySeconds", validitySeconds, 1, Integer.MAX_VALUE);
  }

  /** Throws {@link IllegalArgumentException} if {@code json} is malformed. */
  public static CredentialGrant fromJson(byte[] json) {
    Document document = DocumentCodec.decodeDocument(json, Document.class);
    return new CredentialGrant(Credential.parse(document.credential()), document.validitySeconds());
  }

  public byte[] toJson() {
    return DocumentCodec.encodeDocument(new Document(credential.toText(), validitySeconds));
  }
}
