package com.sowatch.admin;

import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.time.Duration;

/** Stores and reads the trackers' {@link MetadataFile}s. */
public record MetadataClient(AdminClient admin) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  /** A large tree goes to one tracker, and from there to two others. */
  public static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

  /** Returns once two trackers have synced {@code content}. */
  public void storeFile(MetadataFile file, HttpRequest.BodyPublisher content) throws IOException {
    admin
        .sendRequest(file.getPath(), request -> request.PUT(content).timeout(WRITE_TIMEOUT))
        .body()
        .close();
  }

  /** Returns the verified manifest; status 404 if no tracker has it. */
  public Manifest fetchManifest(String digest) throws IOException {
    MetadataFile file = MetadataFile.forManifest(digest);
    try {
      return file.decodeManifest(readBytes(file.getPath(), MetadataFile.MAX_MANIFEST_BYTES));
    } catch (IllegalArgumentException e) {
      throw new IOException("a tracker sent a damaged manifest: " + e.getMessage(), e);
    }
  }

  /** Returns unverified bytes of a tree, and fewer than {@code length} at its end. */
  public byte[] fetchTreeBytes(String digest, long offset, int length) throws IOException {
    return readBytes(
        MetadataFile.forTree(digest).getPath() + "?offset=" + offset + "&length=" + length, length);
  }

  private byte[] readBytes(String path, int maxBytes) throws IOException {
    try (InputStream body =
        IdleWatchdog.guardInput(
            admin.sendRequest(path, request -> request.timeout(READ_TIMEOUT)).body(),
            READ_TIMEOUT)) {
      byte[] bytes = body.readNBytes(maxBytes);
      var _ = body.read(); // The connection is kept only after the end.
      return bytes;
    }
  }
}
