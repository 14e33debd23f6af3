package com.sowatch.protocol.content;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** The response to a request for a credential, which may have asked for a descriptor too. */
public record JoinGrant(CredentialGrant credential, @Nullable TitleDescriptor descriptor) {
  private record Document(
      String credential,
      long validitySeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TitleDescriptor descriptor) {}

  /** Throws {@link IllegalArgumentException} if {@code json} is malformed. */
  public static JoinGrant fromJson(byte[] json) {
    CredentialGrant credential = CredentialGrant.fromJson(json);
    byte[] descriptor = DocumentCodec.findObject(json, "descriptor");
    return new JoinGrant(
        credential, descriptor == null ? null : TitleDescriptor.fromJson(descriptor));
  }

  public byte[] toJson() {
    return DocumentCodec.encodeDocument(
        new Document(credential.credential().toText(), credential.validitySeconds(), descriptor));
  }
}
