package com.sowatch.alto;

import org.jspecify.annotations.Nullable;

/** Invalid input, with the error code and field path of RFC 7285 section 8.5.2. */
public final class AltoException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 200;

  /** The standard error codes. */
  public enum Code {
    E_SYNTAX,
    E_MISSING_FIELD,
    E_INVALID_FIELD_TYPE,
    E_INVALID_FIELD_VALUE
  }

  private final Code code;
  private final @Nullable String field;
  private final @Nullable String value;

  private AltoException(Code code, @Nullable String field, @Nullable String value, String message) {
    super(message);
    this.code = code;
    this.field = field;
    this.value = value;
  }

  public static AltoException forSyntax(String cause) {
    return new AltoException(Code.E_SYNTAX, null, null, sanitizeText(cause));
  }

  public static AltoException forMissingField(String field) {
    return new AltoException(
        Code.E_MISSING_FIELD, field, null, sanitizeText(field) + ": the field is missing");
  }

  public static AltoException forFieldType(String field, String expectedType) {
    return new AltoException(
        Code.E_INVALID_FIELD_TYPE, field, null, sanitizeText(field) + ": expected " + expectedType);
  }

  /** Returns an error whose message reads "field: 'value' cause". */
  public static AltoException forFieldValue(String field, Object value, String cause) {
    String text = sanitizeText(value.toString());
    return new AltoException(
        Code.E_INVALID_FIELD_VALUE, field, text, sanitizeText(field) + ": '" + text + "' " + cause);
  }

  /** Truncates {@code text} and replaces control characters, so that it is safe to log. */
  public static String sanitizeText(String text) {
    String truncated =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return truncated.replaceAll("\\p{C}", "?");
  }

  /** Returns this error with the name of its document or file before the message. */
  public AltoException withContext(String context) {
    return new AltoException(code, field, value, context + ": " + getMessage());
  }

  public Code getCode() {
    return code;
  }

  public @Nullable String getField() {
    return field;
  }

  public @Nullable String getValue() {
    return value;
  }
}
