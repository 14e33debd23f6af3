package com.sowatch.js.browser;

import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;
import org.teavm.jso.JSProperty;

/** The page's I/O. No method may call back into the agent. An i64 crosses as a decimal string. */
public interface Host extends JSObject {
  /** What is fixed for the life of an agent. */
  interface Setup extends JSObject {
    @JSProperty
    int getTitleId();

    @JSProperty
    double getByteCount();

    @JSProperty
    int getPieceBytes();

    @JSProperty
    int getPieceDurationMs();

    /** Returns the first piece, the end piece and the piece duration of each track. */
    @JSProperty
    int[] getTracks();

    /** Returns two random integers. */
    @JSProperty
    int[] getSeed();

    @JSProperty("isRestart")
    boolean isRestart();

    @JSProperty
    String getMapVersion();

    @JSProperty
    double getCacheBytes();
  }

  /** The parts of a descriptor that change. Endpoints are in their text form. */
  interface Descriptor extends JSObject {
    @JSProperty
    String getAccessPass();

    @JSProperty
    int getTokenLength();

    @JSProperty
    String getRoutingVersion();

    @JSProperty
    int getShardCount();

    String[] getReplicas(int shardId);

    @JSProperty
    String[] getServerIds();

    @JSProperty
    String[] getServerEndpoints();

    @JSProperty
    int getOriginCount();

    @JSProperty
    int getJoinDelayMs();
  }

  /** See {@link com.sowatch.client.logic.MemoryCache}. */
  interface Memory extends JSObject {
    boolean containsPiece(int piece);

    /** Returns how many whole pieces fit. */
    int getCapacity();

    boolean canVerifyBlocks(int piece);

    int findMissingBlock(int piece, int offset);

    int findVerifiedBlock(int piece, int offset);

    int[] listPartialPieces();
  }

  /** The bytes of one transfer. See {@link com.sowatch.client.logic.TransferEnvironment}. */
  interface Download extends JSObject {
    @JSProperty
    int getReceivedBytes();

    @JSProperty("isConnected")
    boolean isConnected();

    @JSProperty("isRetryInvited")
    boolean isRetryInvited();

    @JSProperty("isPieceMissing")
    boolean isPieceMissing();

    @JSProperty("isPieceComplete")
    boolean isPieceComplete();

    @JSProperty("isPieceStored")
    boolean isPieceStored();

    /** Returns the offset in the piece of a block that has failed verification, or -1. */
    @JSProperty
    int getCorruptOffset();

    double getArrivalBytesPerMs();

    boolean isSegmentCorrupt(int endOffset, Download verified);

    void cancel();
  }

  /** A WebRTC connection to a source. */
  interface Connection extends JSObject {
    void applyAnswer(SignalHandle answer);

    void close();
  }

  /** The page's own part of a {@link com.sowatch.protocol.Signal}. */
  interface Description extends JSObject {
    @JSProperty
    int getPort();

    /** Returns an mDNS name's UUID, or an IPv4-mapped address. */
    @JSProperty
    byte[] getLocalAddress();

    /** Returns 0 if there is no host candidate. */
    @JSProperty
    int getLocalPort();

    @JSProperty
    byte[] getFingerprint();

    @JSProperty
    String getUsernameFragment();

    @JSProperty
    String getPassword();
  }

  /** Ends an upload that has lost its slot. */
  @JSFunctor
  interface AbortCallback extends JSObject {
    void abortUpload();
  }

  @JSProperty
  Memory getMemory();

  /** Returns the time on a monotonic clock. */
  double readClockMs();

  /** Seals and sends a datagram. {@code tracker} is the 18-byte form of an endpoint. */
  void sendDatagram(byte[] tracker, byte[] plaintext);

  /** Returns whether {@code mapVersion}, or a higher one, is stored durably. */
  boolean isMapVersionStored(String mapVersion);

  Download startTransfer(
      TransferHandle transfer, @Nullable Download previous, @Nullable Connection connection);

  Connection openPath(PathHandle path);

  void acceptOffer(SignalHandle offer);

  void requestDescriptor();

  /** A tracker with a current catalogue has accepted the access pass. */
  void onAccessConfirmed();

  void onTitleWithdrawn();

  /** A stale tracker calls the title withdrawn, by the record of {@code stateVersion} or of 0. */
  void onStaleWithdrawal(String stateVersion);

  /** A current tracker has refused the subject of the login as revoked. */
  void onRevoked();

  void onCredentialExpired();

  void onPieceAccepted(int piece, boolean isLate);

  void onPieceMissed(int piece);

  void onPieceEvicted(int titleId, int piece);
}
