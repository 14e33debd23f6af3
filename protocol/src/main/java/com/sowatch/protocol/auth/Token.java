package com.sowatch.protocol.auth;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The public claims of a client. They carry no signature: the {@link SessionKey} is derived from
 * them, so altered claims yield a key that the client does not know.
 *
 * @param expiryEpochSecond the first second in which the token is invalid
 * @param attestedAddress replaces the address that trackers see; its port is set to 0
 * @param usesAccountSecret whether {@link AccountKeys} derive the session key; never so for a
 *     server or an operator
 */
public record Token(
    int keyId,
    Role role,
    long peerId,
    long expiryEpochSecond,
    @Nullable Endpoint attestedAddress,
    boolean usesAccountSecret) {
  static final long MAX_EPOCH_SECOND = 0xffff_ffffL;

  private static final int FIXED_BYTES = 16;
  private static final int ROLE_OFFSET = 14;
  private static final int ADDRESS_BYTES = 16;
  static final int MAX_BYTES = FIXED_BYTES + ADDRESS_BYTES;
  private static final Role[] ROLES_BY_CODE = {
    Role.VIEWER, Role.SERVER, Role.OPERATOR, Role.ACCOUNT, Role.GATEWAY
  };

  /** In a viewer's key id, so that clients that know only the first three roles can parse it. */
  private static final int ACCOUNT_SECRET_FLAG = 0x8000;

  public Token {
    Arguments.checkRange(
        "keyId", keyId, 1, role == Role.VIEWER ? ACCOUNT_SECRET_FLAG - 1 : SecretSet.MAX_KEY_ID);
    Arguments.checkRange("expiryEpochSecond", expiryEpochSecond, 0, MAX_EPOCH_SECOND);
    if (role != Role.VIEWER && usesAccountSecret != (role == Role.ACCOUNT)) {
      throw new IllegalArgumentException(
          "usesAccountSecret is " + usesAccountSecret + " for the role " + role);
    }
    if (attestedAddress != null && attestedAddress.port() != 0) {
      attestedAddress = attestedAddress.withPort(0);
    }
  }

  /** Uses the account secret wherever the role allows it. */
  public Token(
      int keyId,
      Role role,
      long peerId,
      long expiryEpochSecond,
      @Nullable Endpoint attestedAddress) {
    this(
        keyId,
        role,
        peerId,
        expiryEpochSecond,
        attestedAddress,
        role == Role.VIEWER || role == Role.ACCOUNT);
  }

  public Instant getExpiry() {
    return Instant.ofEpochSecond(expiryEpochSecond);
  }

  public boolean isExpired(long nowEpochSecond) {
    return nowEpochSecond >= expiryEpochSecond;
  }

  public void checkExpiry(long nowEpochSecond) throws RejectedException {
    if (isExpired(nowEpochSecond)) {
      throw new RejectedException(RejectionCause.EXPIRED, "token expired at " + getExpiry());
    }
  }

  /** Returns the number of bytes that {@link #encode} writes. */
  public int getEncodedLength() {
    return FIXED_BYTES + (attestedAddress == null ? 0 : ADDRESS_BYTES);
  }

  /** Writes the form that datagrams carry and that the session key is derived from. */
  public void encode(ByteBuffer buffer) {
    int roleCode =
        switch (role) {
          case VIEWER -> 0;
          case SERVER -> 1;
          case OPERATOR -> 2;
          case ACCOUNT -> 3;
          case GATEWAY -> 4;
        };
    int flag = role == Role.VIEWER && usesAccountSecret ? ACCOUNT_SECRET_FLAG : 0;
    buffer.putLong(peerId).putInt((int) expiryEpochSecond).putShort((short) (keyId | flag));
    buffer.put((byte) roleCode).put((byte) (getEncodedLength() - FIXED_BYTES));
    if (attestedAddress != null) {
      buffer.putLong(attestedAddress.addressHigh()).putLong(attestedAddress.addressLow());
    }
  }

  /** Returns the role of the token that is encoded at {@code offset}, or null if it is unknown. */
  public static @Nullable Role readRole(ByteBuffer buffer, int offset) {
    int roleCode = Byte.toUnsignedInt(buffer.get(offset + ROLE_OFFSET));
    return roleCode < ROLES_BY_CODE.length ? ROLES_BY_CODE[roleCode] : null;
  }

  /** Reads what {@link #encode} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static Token decode(ByteBuffer buffer) {
    Arguments.checkRange("token length", buffer.remaining(), FIXED_BYTES, Integer.MAX_VALUE);
    long peerId = buffer.getLong();
    long expiryEpochSecond = Integer.toUnsignedLong(buffer.getInt());
    int keyId = Short.toUnsignedInt(buffer.getShort());
    int roleCode = buffer.get();
    Arguments.checkRange("role code", roleCode, 0, ROLES_BY_CODE.length - 1);
    int addressLength = buffer.get();
    Endpoint address = null;
    if (addressLength != 0) {
      Arguments.checkRange("address length", addressLength, ADDRESS_BYTES, ADDRESS_BYTES);
      Arguments.checkRange("address length", addressLength, 0, buffer.remaining());
      address = new Endpoint(buffer.getLong(), buffer.getLong(), 0);
    }
    Role role = ROLES_BY_CODE[roleCode];
    int flag = role == Role.VIEWER ? keyId & ACCOUNT_SECRET_FLAG : 0;
    return new Token(
        keyId - flag, role, peerId, expiryEpochSecond, address, flag != 0 || role == Role.ACCOUNT);
  }
}
