package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;

/** A token with its session key: all that a client needs. Its text form is a secret. */
public record Credential(Token token, SessionKey sessionKey) {
  private static final String TEXT_PREFIX = "sowatch1.";

  /** This many characters of the text have a token without an address, and 4 bits of the key. */
  public static final int PUBLIC_TEXT_LENGTH = 31;

  /** Reads the token from the start of a credential's text. */
  public static Token parseToken(String text) {
    if (!text.startsWith(TEXT_PREFIX)) {
      throw new IllegalArgumentException("expected the prefix " + TEXT_PREFIX);
    }
    return Token.decode(
        ByteBuffer.wrap(TextForm.decodeBytes("token", text.substring(TEXT_PREFIX.length()))));
  }

  /** Returns the form for files and for {@code Authorization: Bearer} over TLS. */
  public String toText() {
    ByteBuffer buffer = ByteBuffer.allocate(token.getEncodedLength() + SessionKey.BYTES);
    token.encode(buffer);
    sessionKey.encode(buffer);
    return TEXT_PREFIX + TextForm.encodeBytes(buffer.array());
  }

  /**
   * Reads what {@link #toText} wrote, ignoring surrounding whitespace. It does not verify it.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  public static Credential parse(String text) {
    String stripped = text.strip();
    if (!stripped.startsWith(TEXT_PREFIX)) {
      throw new IllegalArgumentException(
          "credential has an unknown format version; expected the prefix " + TEXT_PREFIX);
    }
    return TextForm.decodeValue(
        "credential",
        stripped.substring(TEXT_PREFIX.length()),
        buffer -> new Credential(Token.decode(buffer), SessionKey.decode(buffer)));
  }
}
