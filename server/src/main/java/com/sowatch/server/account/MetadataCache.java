package com.sowatch.server.account;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.MetadataClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The manifests and trees of titles with origins, in memory. Concurrent requests share one fetch,
 * so a crowd costs the trackers as much as one viewer. Thread-safe.
 */
final class MetadataCache {
  static final int CHUNK_BYTES = 64 << 10;

  private static final int MAX_CONCURRENT_FETCH_COUNT = 16;
  private static final int FETCH_WAIT_SECONDS = 5;

  /** What the decoded files, and the keys of the cache, take beside their text. */
  private static final int OBJECT_BYTES = 200;

  /** {@code files} are those of {@code manifest}. */
  record Content(Manifest manifest, OriginFiles files) {}

  private record ChunkKey(String digest, long index) {}

  private record Weighed(Object value, long byteCount) {}

  /** A crowd shares a failure too, as for a tree that a restore has not brought back. */
  private final Cache<MetadataFile, IOException> failures =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

  private final MetadataClient trackers;
  private final Semaphore fetchPermits = new Semaphore(MAX_CONCURRENT_FETCH_COUNT, true);
  private final Cache<Object, Weighed> values =
      CacheBuilder.newBuilder()
          .concurrencyLevel(
              1) // Each segment would get a part of the weight, which a manifest may exceed.
          .maximumWeight(Runtime.getRuntime().maxMemory() / 4)
          .weigher((Object _, Weighed entry) -> (int) entry.byteCount + OBJECT_BYTES)
          .build();

  MetadataCache(AdminClient admin) {
    trackers = new MetadataClient(admin);
  }

  Content loadContent(String digest) throws IOException {
    return (Content)
        loadValue(
            digest,
            () -> {
              Manifest manifest =
                  callTrackers(
                      MetadataFile.forManifest(digest), () -> trackers.fetchManifest(digest));
              OriginFiles files = manifest.listOriginFiles();
              long byteCount =
                  manifest.getLayout().getManifestLength()
                      + (long) manifest.compressEncoding().remaining();
              return new Weighed(
                  new Content(manifest, files),
                  byteCount + (long) OBJECT_BYTES * files.files().size());
            });
  }

  /** Returns fewer bytes than {@code length} at the tree's end. */
  byte[] readTree(String digest, long offset, int length) throws IOException {
    var output = new ByteArrayOutputStream();
    while (output.size() < length) {
      long index = (offset + output.size()) / CHUNK_BYTES;
      int start = (int) ((offset + output.size()) % CHUNK_BYTES);
      byte[] chunk =
          loadBytes(
              new ChunkKey(digest, index),
              () ->
                  callTrackers(
                      MetadataFile.forTree(digest),
                      () -> trackers.fetchTreeBytes(digest, index * CHUNK_BYTES, CHUNK_BYTES)));
      if (start >= chunk.length) {
        break;
      }
      output.write(chunk, start, Math.min(chunk.length - start, length - output.size()));
    }
    return output.toByteArray();
  }

  /** Returns the result of {@code loader}, or of an earlier one with an equal {@code key}. */
  byte[] loadBytes(Record key, Callable<byte[]> loader) throws IOException {
    return (byte[])
        loadValue(
            key,
            () -> {
              byte[] bytes = loader.call();
              return new Weighed(bytes, bytes.length);
            });
  }

  private Object loadValue(Object key, Callable<Weighed> loader) throws IOException {
    try {
      return values.get(key, loader).value;
    } catch (ExecutionException e) {
      // The trackers' message has their addresses, which are not for viewers.
      throw e.getCause() instanceof HttpError error && error.getStatus() == 404
          ? new HttpError(
              404, "the trackers lack this file of the title; it must be published again")
          : new HttpError(503, "the trackers cannot supply the title's hashes now");
    }
  }

  private <T> T callTrackers(MetadataFile file, Callable<T> call) throws Exception {
    IOException failure = failures.getIfPresent(file);
    if (failure != null) {
      throw failure;
    }
    if (!fetchPermits.tryAcquire(FETCH_WAIT_SECONDS, TimeUnit.SECONDS)) {
      throw new IOException("too many fetches are waiting");
    }
    try {
      return call.call();
    } catch (IOException e) {
      failures.put(file, e);
      throw e;
    } finally {
      fetchPermits.release();
    }
  }
}
