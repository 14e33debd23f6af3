package com.sowatch.server.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.OriginAccess;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.OriginDownload;
import com.sowatch.server.media.OriginPackage;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.origin.OriginClient;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives viewers what a server would, for a title with origins: its manifest and its tree. It also
 * signs the origins' URLs. Every route needs the title's access pass.
 */
final class OriginRoutes implements AutoCloseable {
  private static final Pattern RANGE_PATTERN = Pattern.compile("bytes=([0-9]{1,15})-([0-9]{1,15})");
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Signatures expire at multiples of this, so that viewers share them. */
  private static final int EXPIRY_STEP_SECONDS = 300;

  private record Request(HttpCall call, CatalogueEntry entry, long passExpirySecond) {}

  /** {@code piece} is -1 for all files. */
  private record FilesKey(String digest, String signatureTag, int piece) {}

  private interface RequestHandler {
    void handleRequest(Request request) throws IOException, InterruptedException;
  }

  private final AdminClient admin;
  private final CatalogueFollower catalogue;
  private final LocationCache locations;
  private final Supplier<AccessKeys> keys;
  private final Supplier<RevokedSubjects> revokedSubjects;
  private final MetadataCache metadata;
  private final OriginSigner signer;
  private final OriginMonitor monitor;
  private final OriginVerifier verifier;

  /**
   * Signing a long title takes most of a second, for which a virtual thread would hold its carrier.
   */
  private final ExecutorService listExecutor =
      Executors.newFixedThreadPool(
          Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
          Thread.ofPlatform().name("file-signer").daemon().factory());

  OriginRoutes(
      AccountConfig config,
      String followerId,
      AdminClient admin,
      CatalogueFollower catalogue,
      LocationCache locations,
      Supplier<AccessKeys> keys,
      Supplier<RevokedSubjects> revokedSubjects)
      throws IOException {
    this.admin = admin;
    this.catalogue = catalogue;
    this.locations = locations;
    this.keys = keys;
    this.revokedSubjects = revokedSubjects;
    metadata = new MetadataCache(admin);
    signer = new OriginSigner(config.originSigning());
    var settings = OriginClient.Settings.fromTrustFile(config.originTrustFile());
    verifier = new OriginVerifier(admin, catalogue, new OriginDownload.Settings(signer, settings));
    monitor =
        new OriginMonitor(admin, followerId, this::findCurrentLocation, metadata, signer, settings);
  }

  void addRoutes(HttpService http, AccountMetrics metrics) {
    Map<String, RequestHandler> handlers =
        Map.of(
            "manifest",
            this::sendManifest,
            "tree",
            this::sendTree,
            "files",
            request -> sendFiles(request, -1),
            "piece-files",
            request -> sendFiles(request, parsePiece(request)),
            "check",
            this::requestCheck);
    handlers.forEach((name, handler) ->
        http.addRoute(
            name.equals("check") ? "POST" : "GET",
            "/v1/titles/{id}/" + name,
            Access.PUBLIC,
            metrics.measureHandler(name, call -> handler.handleRequest(authorizeCall(call)))));
  }

  /** Returns the descriptor's part, or null for a title without origins. */
  @Nullable OriginAccess grantAccess(TitleLocation location, long passExpirySecond) {
    TitleOrigins origins = location.origins();
    if (origins == null) {
      return null;
    }
    Instant expiry = roundExpiry(passExpirySecond);
    boolean isPackage = OriginPackage.isPackage(origins.urls().getFirst());
    return new OriginAccess(
        origins.urls().stream()
            .map(url ->
                isPackage && signer.signsEachFile(url)
                    ? TitleOrigins.replaceQuery(url, null)
                    : signer.prepareSigning(url, expiry).apply(url))
            .toList(),
        origins.allowedHosts(),
        computeSignatureTag(origins, expiry),
        URI.create("v1/titles/" + location.entry().title().id() + "/"));
  }

  @Override
  public void close() {
    monitor.close();
    verifier.close();
    listExecutor.shutdownNow();
  }

  private String computeSignatureTag(TitleOrigins origins, Instant expiry) {
    if (!OriginPackage.isPackage(origins.urls().getFirst())
        || origins.urls().stream().noneMatch(signer::signsEachFile)) {
      return "";
    }
    List<URI> signedUrls =
        origins.mapUrls(url -> signer.prepareSigning(url, expiry).apply(url)).urls();
    return Hashing.sha256().hashString(signedUrls.toString(), UTF_8).toString().substring(0, 32);
  }

  private Request authorizeCall(HttpCall call) throws HttpError {
    AccountService.forbidCaching(call);
    String header = Objects.requireNonNullElse(call.findRequestHeader("Authorization"), "");
    String pass =
        header.startsWith(PieceProtocol.PASS_PREFIX)
            ? header.substring(PieceProtocol.PASS_PREFIX.length())
            : Objects.requireNonNullElse(call.getQueryParameter("pass"), "");
    if (!call.getPathParameter("id").matches("[0-9]{1,7}")) {
      throw new HttpError(400, "id is not a title id");
    }
    int titleId = Integer.parseInt(call.getPathParameter("id"));
    AccessKeys.Grant grant;
    try {
      grant = keys.get().verifyPass(pass, titleId, admin.getClock().instant());
    } catch (RejectedException e) {
      call.setResponseHeader("WWW-Authenticate", PieceProtocol.PASS_PREFIX.strip());
      throw new HttpError(401, "the title's access pass is required: " + e.getMessage());
    }
    if (revokedSubjects.get().containsPeer(grant.viewerId())) {
      throw new HttpError(403, "the access pass is of a revoked subject");
    }
    Predicate<CatalogueEntry> isGranted =
        entry -> ContentTag.fromDigest(entry.manifestDigest()).equals(grant.contentTag());
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(titleId, isGranted);
    if (record == null || !record.isAvailable()) {
      catalogue.requestPoll(POLL_TIMEOUT); // It may just have been published, or released again.
      record = catalogue.getEffectiveRecords().findRecord(titleId, isGranted);
    }
    if (record == null || !isGranted.test(record.entry())) {
      throw new HttpError(404, "no title has the id and the content of the access pass");
    }
    if (!record.isAvailable()) {
      throw new HttpError(410, record.describeState());
    }
    return new Request(call, record.entry(), AccessPass.parse(pass).expiryEpochSecond());
  }

  private void sendManifest(Request request) throws IOException {
    Manifest manifest = metadata.loadContent(request.entry.manifestDigest()).manifest();
    boolean isCompressed = acceptsGzip(request.call);
    ByteBuffer bytes = isCompressed ? manifest.compressEncoding() : manifest.getEncoding();
    if (isCompressed) {
      request.call.setResponseHeader("Content-Encoding", "gzip");
    }
    request.call.setResponseHeader("Content-Type", "application/octet-stream");
    request.call.sendHeaders(200, bytes.remaining());
    Channels.newChannel(request.call.getResponseBody()).write(bytes);
  }

  private void sendTree(Request request) throws IOException {
    Matcher range =
        RANGE_PATTERN.matcher(
            Objects.requireNonNullElse(request.call.findRequestHeader("Range"), ""));
    if (!range.matches()) {
      throw new HttpError(400, "the header Range: bytes=FIRST-LAST is required");
    }
    long offset = Long.parseLong(range.group(1));
    long length = Long.parseLong(range.group(2)) - offset + 1;
    Arguments.checkRange("the length of the range", length, 1, FileIndex.MAX_ENCODED_BYTES);
    String digest = request.entry.manifestDigest();
    if (metadata.readTree(digest, offset + length - 1, 1).length == 0) {
      throw new HttpError(416, "the range ends after the tree");
    }
    // In parts, so that slow readers of large ranges hold little memory.
    byte[] first =
        metadata.readTree(digest, offset, (int) Math.min(length, MetadataCache.CHUNK_BYTES));
    request.call.setResponseHeader("Content-Type", "application/octet-stream");
    request.call.setResponseHeader(
        "Content-Range", "bytes %d-%d/*".formatted(offset, offset + length - 1));
    request.call.sendHeaders(206, length);
    request.call.getResponseBody().write(first);
    for (long sent = first.length; sent < length; sent += MetadataCache.CHUNK_BYTES) {
      request
          .call
          .getResponseBody()
          .write(
              metadata.readTree(
                  digest, offset + sent, (int) Math.min(length - sent, MetadataCache.CHUNK_BYTES)));
    }
  }

  private void sendFiles(Request request, int piece) throws IOException, InterruptedException {
    TitleLocation location = findLocation(request.entry);
    TitleOrigins origins = location == null ? null : location.origins();
    if (origins == null) {
      throw new HttpError(404, "the title has no origin");
    }

    Instant expiry = roundExpiry(request.passExpirySecond);
    var key =
        new FilesKey(request.entry.manifestDigest(), computeSignatureTag(origins, expiry), piece);
    // The viewer would send these signatures to the hosts of its own descriptor.
    if (!key.signatureTag.equals(
        Objects.requireNonNullElse(request.call.getQueryParameter("tag"), ""))) {
      throw new HttpError(409, "tag is not the signature_tag of a current descriptor");
    }
    OriginFiles files = metadata.loadContent(key.digest).files();
    List<URI> urls = key.signatureTag.isEmpty() ? List.of() : origins.urls();
    byte[] compressed =
        metadata.loadBytes(
            key,
            () ->
                piece < 0
                    ? listExecutor.submit(() -> encodeFiles(files, urls, expiry)).get()
                    : encodeFiles(files.selectPiece(request.entry.title(), piece), urls, expiry));
    if (acceptsGzip(request.call)) {
      request.call.setResponseHeader("Content-Encoding", "gzip");
      request.call.sendBytes(200, "application/json", compressed);
    } else {
      new GZIPInputStream(new ByteArrayInputStream(compressed))
          .transferTo(request.call.startStream("application/json"));
    }
  }

  /** Returns the signed files as JSON in gzip. */
  private byte[] encodeFiles(OriginFiles files, List<URI> urls, Instant expiry) throws IOException {
    List<Function<String, String>> querySigners = new ArrayList<>();
    for (URI url : urls) {
      UnaryOperator<URI> signing = signer.prepareSigning(url, expiry);
      querySigners.add(
          signer.signsEachFile(url)
              ? path -> signing.apply(TitleOrigins.resolveFile(url, path)).getRawQuery()
              : _ -> "");
    }
    List<OriginFiles.Extent> signed =
        files.files().stream()
            .map(file ->
                new OriginFiles.Extent(
                    file.path(),
                    file.fileOffset(),
                    file.titleOffset(),
                    file.length(),
                    querySigners.stream().map(each -> each.apply(file.path())).toList()))
            .toList();
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(OriginAccess.encodeFiles(new OriginFiles(signed)));
    }
    return output.toByteArray();
  }

  private void requestCheck(Request request) throws IOException {
    monitor.requestCheck(
        request.entry,
        parsePiece(request),
        "true".equals(request.call.getQueryParameter("signed")));
    request.call.sendHeaders(202, 0);
  }

  /** A replaced title is not checked, since replacing is the repair for a changed origin. */
  private @Nullable TitleLocation findCurrentLocation(CatalogueEntry entry)
      throws IOException, InterruptedException {
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(entry);
    TitleLocation location = record != null && record.isCurrent() ? findLocation(entry) : null;
    return location == null ? null : locations.removeOmittedServers(location);
  }

  private @Nullable TitleLocation findLocation(CatalogueEntry entry)
      throws IOException, InterruptedException {
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(entry);
    if (record == null || !record.isAvailable()) {
      return null;
    }
    var title = new TitleSelector(entry.name(), entry.title().id());
    TitleLocation cached = locations.findCachedLocation(title);
    return cached != null ? cached : locations.locateTitle(title, InetAddress.getLoopbackAddress());
  }

  private static int parsePiece(Request request) throws HttpError {
    String text = Objects.requireNonNullElse(request.call.getQueryParameter("piece"), "");
    if (!text.matches("[0-9]{1,7}")
        || Integer.parseInt(text) >= request.entry.title().getPieceCount()) {
      throw new HttpError(400, "the query parameter piece is not a piece of the title");
    }
    return Integer.parseInt(text);
  }

  private static boolean acceptsGzip(HttpCall call) {
    return Objects.requireNonNullElse(call.findRequestHeader("Accept-Encoding"), "")
        .contains("gzip");
  }

  private static Instant roundExpiry(long passExpirySecond) {
    return Instant.ofEpochSecond(
        Math.ceilDiv(passExpirySecond, EXPIRY_STEP_SECONDS) * EXPIRY_STEP_SECONDS);
  }
}
