package com.sowatch.cli.demo;

import com.sowatch.client.AccountClient;
import com.sowatch.client.Viewer;
import com.sowatch.client.ViewerBuilder;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A peer that serves wrong bytes. The SDK cannot be told to, so this one is given altered pieces,
 * and an account client that vouches for their manifest under the real title's id.
 */
final class CorruptPeer implements AccountClient {
  private final AccountClient account;
  private final BiFunction<TitleDescriptor, Credential, TitleDescriptor> change;

  private CorruptPeer(
      AccountClient account, BiFunction<TitleDescriptor, Credential, TitleDescriptor> change) {
    this.account = account;
    this.change = change;
  }

  /**
   * Returns the builder of a viewer whose cache holds {@code content} with one bit of each piece
   * flipped.
   */
  static ViewerBuilder createBuilder(
      AccountClient account, Path stateDirectory, Title title, byte[] content) throws IOException {
    List<byte[]> pieces = new ArrayList<>();
    ByteBuffer hashes = ByteBuffer.allocate(title.getPieceCount() * Manifest.HASH_BYTES);
    for (int piece = 0; piece < title.getPieceCount(); piece++) {
      int offset = piece * title.pieceBytes();
      byte[] bytes = Arrays.copyOfRange(content, offset, offset + title.getPieceLength(piece));
      bytes[bytes.length / 2] ^= 1;
      hashes.put(Manifest.hashBytes(ByteBuffer.wrap(bytes)));
      pieces.add(bytes);
    }
    Manifest manifest = Manifest.fromHashes(title.byteCount(), title.pieceBytes(), hashes.array());
    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      PieceCache cache = new PieceCache(state.getCacheDirectory());
      cache.storeManifest(title.id(), manifest);
      for (int piece = 0; piece < pieces.size(); piece++) {
        cache.storePiece(new PieceId(title.id(), piece), pieces.get(piece));
      }
    }
    return Viewer.createBuilder(
        new CorruptPeer(
            account, (real, _) -> copyDescriptor(real, manifest.getDigest(), real.accessPass())),
        stateDirectory);
  }

  /**
   * Returns the account client of a viewer that this peer serves. Unlike a malicious one, it
   * refuses tickets for other content than it holds, so that viewer's pass names only the title's
   * id.
   */
  static AccountClient createVictimAccount(AccountClient account, AccessKeys keys) {
    Instant expiry = Instant.now().plus(Duration.ofHours(1));
    return new CorruptPeer(
        account,
        (real, credential) ->
            copyDescriptor(
                real,
                real.manifestDigest(),
                keys.issuePass(credential.token().peerId(), real.title().id(), expiry)));
  }

  @Override
  public CredentialGrant fetchCredential(@Nullable Credential previous) throws IOException {
    return account.fetchCredential(previous);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    return change.apply(account.fetchDescriptor(titleName, credential), credential);
  }

  private static TitleDescriptor copyDescriptor(TitleDescriptor real, String digest, String pass) {
    return new TitleDescriptor(
        real.name(),
        real.title(),
        digest,
        real.trackers(),
        real.exchangeUrls(),
        real.servers(),
        pass);
  }
}
