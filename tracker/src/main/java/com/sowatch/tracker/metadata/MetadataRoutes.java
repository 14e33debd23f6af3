package com.sowatch.tracker.metadata;

import com.google.common.primitives.Longs;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Arguments;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.map.MapService;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores and serves {@link MetadataFile}s, for publishers, followers and other trackers. */
public record MetadataRoutes(
    ControlPlane control, MetadataStore store, MetadataReplicator replicator) {
  private static final int MAX_RANGE_BYTES = 1 << 20;
  private static final int MAX_CALL_COUNT = 64;

  /** The handlers may block on the disk, so they run on bounded pools of {@code maps}. */
  public void addRoutes(HttpService http, MapService maps) {
    String pattern = MetadataFile.PATH + "{file}";
    http.addRoute(
        "PUT", pattern, Access.OPERATOR, maps.limitWriter(this::receiveFile, MAX_CALL_COUNT));
    http.addRoute(
        "GET", pattern, Access.ACCOUNT, maps.limitHandler(this::sendFile, MAX_CALL_COUNT));
  }

  private void receiveFile(HttpCall call) throws IOException, InterruptedException {
    MetadataFile file = parseFile(call);
    if (isLocal(call)) {
      replicator.storeLocally(file, call.getRequestBody());
    } else {
      replicator.storeFile(file, call.getRequestBody());
    }
    call.sendJson(Map.of());
  }

  private void sendFile(HttpCall call) throws IOException {
    MetadataFile file = parseFile(call);
    try {
      if (file.isTree() && isLocal(call) && call.getQueryParameter("offset") == null) {
        sendWholeTree(call, file);
        return;
      }
      byte[] bytes = file.isTree() ? readTreeBytes(call, file) : readManifest(call, file);
      if (bytes == null) {
        throw describeMissingFile(file);
      }
      call.sendBytes(200, "application/octet-stream", bytes);
    } catch (IOException e) {
      throw e instanceof HttpError ? e : replicator.describeDiskError("read", file, e);
    }
  }

  private void sendWholeTree(HttpCall call, MetadataFile file) throws IOException {
    try (InputStream content = Files.newInputStream(store.resolvePath(file))) {
      content.transferTo(call.startStream("application/octet-stream"));
    } catch (NoSuchFileException _) {
      throw describeMissingFile(file);
    }
  }

  private byte @Nullable [] readManifest(HttpCall call, MetadataFile file) throws IOException {
    return isLocal(call) ? store.readManifest(file) : replicator.loadManifest(file);
  }

  private byte @Nullable [] readTreeBytes(HttpCall call, MetadataFile file) throws IOException {
    long offset = parseNumber(call, "offset", Long.MAX_VALUE / 2);
    int length = (int) parseNumber(call, "length", MAX_RANGE_BYTES);
    return isLocal(call)
        ? store.readTreeBytes(file, offset, length)
        : replicator.loadTreeBytes(file, offset, length);
  }

  /** An empty tracker takes only the copies of a restore. */
  private MetadataFile parseFile(HttpCall call) throws HttpError {
    if (!isLocal(call) && !control.getLayout().hasValue()) {
      throw new HttpError(503, ControlPlane.UNINITIALIZED_PROBLEM);
    }
    MetadataFile file = MetadataFile.parseName(call.getPathParameter("file"));
    if (file == null) {
      throw new HttpError(400, "file must be DIGEST.manifest.gz or DIGEST.tree");
    }
    return file;
  }

  private static boolean isLocal(HttpCall call) {
    return "true".equals(call.getQueryParameter(MetadataReplicator.LOCAL_PARAMETER));
  }

  private static long parseNumber(HttpCall call, String name, long max) {
    Long value = Longs.tryParse(Objects.requireNonNullElse(call.getQueryParameter(name), ""));
    if (value == null) {
      throw new IllegalArgumentException(name + " must be a whole number");
    }
    Arguments.checkRange(name, value, 0, max);
    return value;
  }

  private static HttpError describeMissingFile(MetadataFile file) {
    return new HttpError(404, "the trackers lack " + file.getName() + "; publish its title again");
  }
}
