package com.sowatch.source.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.Json;
import com.sowatch.source.UploadGate;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.StoredPiece;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection or QUIC stream of a {@link PieceServer}. It answers one request at a time. */
final class UploadConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(UploadConnection.class);

  private static final String BINARY_TYPE = "application/octet-stream";

  /** An upload that sends nothing for this long can no longer meet any deadline. */
  private static final int STALL_TIMEOUT_MS = Timing.PIECE_DEADLINE_MS;

  /** A QUIC connection can have several uploads, and is idle only without any. */
  private static final AttributeKey<Integer> UPLOAD_COUNT =
      AttributeKey.valueOf(UploadConnection.class, "uploadCount");

  private final PieceServer.Context server;
  private final Channel channel;
  private final Channel connection;
  private final int idleTimeoutMs;
  private @Nullable ScheduledFuture<?> timer;
  private @Nullable Upload upload;
  private boolean hasManifestPermit;
  private boolean isResponding;
  private boolean isKeepAlive;

  /** {@code connection} is {@code channel}, or its parent if that is a stream. */
  UploadConnection(
      PieceServer.Context server, Channel channel, Channel connection, int idleTimeoutMs) {
    this.idleTimeoutMs = idleTimeoutMs;
    this.server = server;
    this.channel = channel;
    this.connection = connection;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    setTimer(this::closeChannel, idleTimeoutMs);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endUpload(false);
    cancelTimer();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    closeChannel();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (isResponding) {
      // Pipelined requests would need a queue.
      closeChannel();
      return;
    }
    isResponding = true;
    isKeepAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
    try {
      handleRequest(request);
    } catch (RefusedException e) {
      sendError(e.status, String.valueOf(e.getMessage()), e.titleStatus, Map.of());
    }
  }

  private void handleRequest(FullHttpRequest request) throws RefusedException {
    if (request.decoderResult().isFailure()) {
      throw new RefusedException(400, "the request is malformed or too large");
    }
    Matcher path = PieceProtocol.PATH_PATTERN.matcher(request.uri());
    if (!path.matches()) {
      throw new RefusedException(404, "the path names no piece, manifest or tree");
    }
    if (request.method().equals(HttpMethod.OPTIONS) && server.admission().isServer()) {
      sendPreflightResponse();
      return;
    }
    if (!request.method().equals(HttpMethod.GET)) {
      throw new RefusedException(405, "the method is not GET");
    }
    int titleId = Integer.parseInt(path.group(1));
    String authorization = findAuthorization(path, request.headers());
    UploadAdmission.Requester requester =
        server.admission().authenticateRequest(authorization, titleId);
    if (Objects.equals(path.group(3), "revocations")) {
      sendSubjectStates(requester);
      return;
    }
    server.admission().checkContent(requester, server.store().findDigest(titleId));
    TitleStatus titleStatus = server.admission().checkAvailability(titleId);
    if (path.group(2) == null) {
      sendDocument(titleId, path.group(3), requester.ticket(), request.headers());
      return;
    }
    StoredPiece piece = server.store().findPiece(titleId, Integer.parseInt(path.group(2)));
    if (piece == null) {
      sendNotHeld(requester, request.headers(), titleStatus);
      return;
    }
    ByteRange range =
        ByteRange.parseHeader(request.headers().get(HttpHeaderNames.RANGE), piece.length());
    if (!range.isSatisfiable()) {
      sendUnsatisfiable(range);
      return;
    }
    Upload admitted = new Upload(titleId, piece, range);
    admitted.expiryMs =
        server.admission().admitUpload(admitted, requester, titleId, connection.remoteAddress());
    upload = admitted;
    server.interceptor().onUploadStarted(titleId, piece.index());
    addUploadCount(1);
    admitted.checkProgress();
    server.diskExecutor().execute(new TitleRead(titleId, admitted::openFile));
  }

  private static String findAuthorization(Matcher path, HttpHeaders headers) {
    if (path.group(4) != null) {
      return PieceProtocol.TICKET_PREFIX + path.group(4);
    }
    return path.group(5) != null
        ? PieceProtocol.PASS_PREFIX + path.group(5)
        : headers.get(HttpHeaderNames.AUTHORIZATION, "");
  }

  /** Only browsers before Chromium 99 and Firefox 117 need one for a range. */
  private void sendPreflightResponse() {
    HttpResponse response = createResponse(200, BINARY_TYPE, 0);
    response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, Range");
    var unused = channel.write(response);
    finishResponse(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
  }

  private void sendNotHeld(
      UploadAdmission.Requester requester, HttpHeaders requestHeaders, TitleStatus titleStatus)
      throws RefusedException {
    UploadAdmission admission = server.admission();
    Map<String, Object> headers = new HashMap<>();
    if (admission.isServer()) {
      headers.put(PieceProtocol.LOAD_HEADER, admission.getLoadPercent());
    }
    if (requester.ticket() == null && requester.viewerId() == 0) {
      long nowMs = MonotonicClock.readMs();
      String announcement = requestHeaders.get(PieceProtocol.ADDRESS_HEADER);
      if (announcement != null && connection.remoteAddress() instanceof InetSocketAddress sender) {
        admission.announcedAddresses.recordAnnouncement(announcement, sender, nowMs);
      }
      String entries = admission.announcedAddresses.formatEntries(nowMs);
      if (!entries.isEmpty()) {
        headers.put(PieceProtocol.ADDRESS_HEADER, entries);
      }
    }
    sendError(PieceProtocol.NOT_HELD_STATUS, "the piece is not held", titleStatus, headers);
  }

  private void sendSubjectStates(UploadAdmission.Requester requester) throws RefusedException {
    if (requester.ticket() != null || requester.viewerId() != 0) {
      throw server.admission().refuseUnauthorized("revocations need an access pass for viewer 0");
    }
    byte[] body = Json.toBytes(server.admission().getSubjectStates());
    var unused = channel.write(createResponse(200, "application/json", body.length));
    sendBytes(ByteBuffer.wrap(body), 0);
  }

  private void sendBytes(ByteBuffer bytes, int offset) {
    sendChunk(bytes, offset, nextOffset -> sendBytes(bytes, nextOffset));
  }

  /** The manifest and the tree take no slot. They have the title's keys, so no ticket gets them. */
  private void sendDocument(int titleId, String name, @Nullable Ticket ticket, HttpHeaders headers)
      throws RefusedException {
    if (ticket != null) {
      throw server.admission().refuseUnauthorized("a " + name + " needs an access pass");
    }
    setTimer(this::closeChannel, Timing.LEASE_MS);
    hasManifestPermit = server.limiter().manifestPermits.tryAcquire();
    if (hasManifestPermit) {
      addUploadCount(1);
    }
    String range = headers.get(HttpHeaderNames.RANGE);
    boolean isCompressed =
        headers.containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, true);
    Runnable reader =
        () -> {
          if (channel.isActive()) {
            channel
                .eventLoop()
                .execute(
                    name.equals("tree")
                        ? openTree(titleId, range)
                        : loadManifest(titleId, isCompressed));
          }
        };
    server.diskExecutor().execute(new TitleRead(titleId, reader));
  }

  /** Runs on the disk executor, and returns what sends the response. */
  private Runnable loadManifest(int titleId, boolean isCompressed) {
    Manifest manifest = server.store().findManifest(titleId);
    if (manifest == null) {
      return () -> sendError(404, "the title is not held");
    }
    var body = new ManifestBody(titleId, manifest, isCompressed);
    ByteBuffer bytes = body.encodeManifest(manifest);
    return () -> {
      HttpResponse response = createResponse(200, BINARY_TYPE, bytes.remaining());
      if (body.isGzip) {
        response.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
      }
      var unused = channel.write(response);
      sendManifestChunk(body, bytes, 0);
    };
  }

  private void sendManifestChunk(ManifestBody body, @Nullable ByteBuffer bytes, int offset) {
    if (bytes == null) {
      closeChannel();
    } else {
      sendChunk(bytes, offset, nextOffset -> resumeManifest(body, nextOffset));
    }
  }

  private void resumeManifest(ManifestBody body, int offset) {
    ByteBuffer bytes = body.findBytes();
    if (bytes != null) {
      sendManifestChunk(body, bytes, offset);
      return;
    }
    Runnable reader =
        () -> {
          ByteBuffer reloaded = channel.isActive() ? body.reloadBytes(server.store()) : null;
          channel.eventLoop().execute(() -> sendManifestChunk(body, reloaded, offset));
        };
    server.diskExecutor().execute(new TitleRead(body.titleId, reader));
  }

  /** As {@link #loadManifest}. It reads the first chunk, so that the event loop finds it cached. */
  private Runnable openTree(int titleId, @Nullable String rangeHeader) {
    PieceStore.StoredTree tree = server.store().findTree(titleId);
    if (tree == null) {
      return () -> sendError(404, "the title has no block hashes here");
    }
    ByteRange range = ByteRange.parseHeader(rangeHeader, tree.byteCount());
    if (!range.isSatisfiable()) {
      return () -> sendUnsatisfiable(range);
    }
    FileChannel file;
    try {
      file = FileSender.openCachedFile(tree.path(), range.offset(), range.length());
    } catch (IOException e) {
      LOGGER.debug("Cannot read {}", tree.path(), e);
      return () -> sendError(500, "the tree cannot be read");
    }
    return () -> {
      var sender = new FileSender(channel, file, range.offset(), range.length());
      watchProgress(sender, -1);
      var unused = channel.write(buildRangeResponse(range));
      finishResponse(sender.sendBody());
    };
  }

  private void watchProgress(FileSender sender, long checkedBytes) {
    long sentBytes = sender.getSentBytes();
    if (sentBytes == checkedBytes) {
      closeChannel();
    } else {
      setTimer(() -> watchProgress(sender, sentBytes), Timing.LEASE_MS);
    }
  }

  private void sendUnsatisfiable(ByteRange range) {
    var unused = channel.write(buildRangeResponse(range));
    finishResponse(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
  }

  /**
   * Each chunk has its own timeout, since a large manifest can take minutes on a slow link. It is
   * copied, so that a pending write does not keep all of {@code bytes} in the heap.
   */
  private void sendChunk(ByteBuffer bytes, int offset, IntConsumer nextChunkSender) {
    setTimer(this::closeChannel, Timing.LEASE_MS);
    int length = Math.min(bytes.limit() - offset, FileSender.CHUNK_BYTES);
    ByteBuf chunk = Unpooled.copiedBuffer(bytes.slice(offset, length));
    if (offset + length == bytes.limit()) {
      finishResponse(channel.writeAndFlush(new DefaultLastHttpContent(chunk)));
      return;
    }
    var unused =
        channel
            .writeAndFlush(new DefaultHttpContent(chunk))
            .addListener(write -> {
              if (write.isSuccess()) {
                nextChunkSender.accept(offset + length);
              } else {
                closeChannel();
              }
            });
  }

  private void sendError(int status, String message) {
    sendError(status, message, TitleStatus.UNKNOWN, Map.of());
  }

  private void sendError(
      int status, String message, TitleStatus titleStatus, Map<String, Object> headers) {
    ByteBuf body = Unpooled.copiedBuffer(message + "\n", UTF_8);
    HttpResponse response =
        createResponse(status, "text/plain; charset=utf-8", body.readableBytes());
    titleStatus
        .version()
        .ifPresent(version -> response.headers().set(PieceProtocol.VERSION_HEADER, version));
    titleStatus
        .ageSeconds()
        .ifPresent(seconds -> response.headers().set(PieceProtocol.AGE_HEADER, seconds));
    long revocationVersion = server.admission().getSubjectStates().version();
    if (revocationVersion > 0 && !titleStatus.equals(TitleStatus.UNKNOWN)) {
      response.headers().set(PieceProtocol.REVOCATION_HEADER, revocationVersion);
    }
    headers.forEach(response.headers()::set);
    var unused = channel.write(response);
    finishResponse(channel.writeAndFlush(new DefaultLastHttpContent(body)));
  }

  private HttpResponse createResponse(int status, String contentType, long contentLength) {
    var response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    if (server.admission().isServer()) {
      // No cookie authorizes a request, so a page can read only what its own pass grants.
      response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
      response.headers().set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
      response.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    }
    if (status == 405) {
      response.headers().set(HttpHeaderNames.ALLOW, "GET");
    }
    HttpUtil.setContentLength(response, contentLength);
    HttpUtil.setKeepAlive(response, isKeepAlive);
    return response;
  }

  private HttpResponse buildRangeResponse(ByteRange range) {
    HttpResponse response = createResponse(range.status(), BINARY_TYPE, range.length());
    range.writeHeaders(response.headers()::set);
    return response;
  }

  private void finishResponse(ChannelFuture lastWrite) {
    var unused = lastWrite.addListener(write -> onResponseSent(write.isSuccess()));
  }

  private void onResponseSent(boolean isSuccess) {
    endUpload(isSuccess);
    isResponding = !isSuccess;
    if (isSuccess && isKeepAlive) {
      setTimer(this::closeChannel, idleTimeoutMs);
    } else {
      closeChannel();
    }
  }

  private void endUpload(boolean isComplete) {
    if (hasManifestPermit) {
      hasManifestPermit = false;
      server.limiter().manifestPermits.release();
      addUploadCount(-1);
    }
    if (upload != null) {
      upload.isEnded = true;
      upload.reportEnd();
      server.admission().chargeQuota(upload.getSentBytes());
      server.admission().endUpload(upload, upload.getSentBytes(), isComplete);
      upload = null;
      addUploadCount(-1);
    }
  }

  private void addUploadCount(int change) {
    int uploadCount = Objects.requireNonNullElse(connection.attr(UPLOAD_COUNT).get(), 0) + change;
    connection.attr(UPLOAD_COUNT).set(uploadCount);
    server.limiter().setIdle(connection, uploadCount == 0);
  }

  private void closeChannel() {
    // TLS would wait with its closing alert until the client has read the queued response.
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    var unused = isResponding && tls != null ? tls.close() : channel.close();
  }

  private void setTimer(Runnable action, long delayMs) {
    cancelTimer();
    timer = channel.eventLoop().schedule(action, delayMs, TimeUnit.MILLISECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  /** An admitted request for a piece. */
  private final class Upload implements UploadGate.Upload {
    private final int titleId;
    private final StoredPiece piece;
    private final ByteRange range;
    private final AtomicBoolean isEndReported = new AtomicBoolean();
    private volatile boolean isEnded;
    private @Nullable FileSender sender;
    private long expiryMs;
    private long checkedBytes = -1;

    Upload(int titleId, StoredPiece piece, ByteRange range) {
      this.titleId = titleId;
      this.piece = piece;
      this.range = range;
    }

    @Override
    public void abort() {
      reportEnd();
      channel
          .eventLoop()
          .execute(() -> {
            if (!isEnded) {
              closeChannel();
            }
          });
    }

    void reportEnd() {
      if (!isEndReported.getAndSet(true)) {
        server.interceptor().onUploadEnded();
      }
    }

    long getSentBytes() {
      return sender == null ? 0 : sender.getSentBytes();
    }

    void checkProgress() {
      long remainingMs = expiryMs - MonotonicClock.readMs();
      if (remainingMs <= 0 || getSentBytes() == checkedBytes) {
        closeChannel();
      } else {
        checkedBytes = getSentBytes();
        setTimer(this::checkProgress, Math.min(remainingMs, STALL_TIMEOUT_MS));
      }
    }

    /** Runs on the disk executor. */
    void openFile() {
      if (isEnded) {
        return;
      }
      try {
        FileChannel file = server.verifier().openVerifiedFile(piece);
        channel.eventLoop().execute(() -> sendFile(file));
      } catch (StoredPiece.DamagedException | NoSuchFileException e) {
        server.store().onPieceDamaged(titleId, piece.index());
        channel.eventLoop().execute(() -> failUpload(404, "the piece is missing or damaged"));
      } catch (IOException e) {
        LOGGER.debug("Cannot read {}", piece.path(), e);
        // Other failures to open, such as a lack of descriptors, say nothing about the file.
        if (e instanceof AccessDeniedException
            || !(e instanceof FileSystemException || e instanceof ClosedChannelException)) {
          server.store().onPieceDamaged(titleId, piece.index());
        }
        channel.eventLoop().execute(() -> failUpload(500, "the piece cannot be read"));
      }
    }

    private void sendFile(FileChannel file) {
      if (isEnded) {
        FileSender.closeFile(file);
        return;
      }
      sender = new FileSender(channel, file, piece.offset() + range.offset(), range.length());
      // In one TLS record with the body, the headers would make each block wait for two records.
      var unused = channel.writeAndFlush(buildRangeResponse(range));
      finishResponse(sender.sendBody());
    }

    private void failUpload(int status, String message) {
      if (!isEnded) {
        endUpload(false);
        sendError(status, message);
      }
    }
  }
}
