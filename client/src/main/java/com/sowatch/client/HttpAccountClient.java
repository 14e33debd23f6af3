package com.sowatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.JoinGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.net.MultiAddressClient;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client of the reference account service. The path of its URI, if any, precedes that of each
 * request, and every address of its host name is tried.
 */
public final class HttpAccountClient implements AccountClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration NEXT_ADDRESS_DELAY = Duration.ofSeconds(2);
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final String CREDENTIALS_PATH = "/v1/credentials";

  /** A viewer takes a descriptor as proof that its title is not withdrawn now. */
  private static final int MAX_EARLY_DESCRIPTOR_AGE_MS = 2_000;

  private final URI serviceUri;
  private final HttpClient httpClient;
  private final MultiAddressClient sender;
  private final @Nullable AddressFamily family;
  private volatile @Nullable LoginTokens loginTokens;
  private final AtomicReference<@Nullable String> firstTitleName = new AtomicReference<>();
  private final AtomicReference<@Nullable EarlyDescriptor> earlyDescriptor =
      new AtomicReference<>();

  private record EarlyDescriptor(String titleName, JoinGrant grant, long receivedMs) {}

  /** Uses the JDK's default trust store. */
  public HttpAccountClient(URI serviceUri) {
    this(serviceUri, HttpClient.newBuilder().sslContext(ClientTls.createDefaultContext()).build());
  }

  /**
   * Uses the TLS settings of {@code httpClient}, which many viewers may share. With a context from
   * {@link ClientTls}, no credential is sent to a server whose certificate has expired; with
   * another, only the response is refused.
   */
  public HttpAccountClient(URI serviceUri, HttpClient httpClient) {
    this(
        serviceUri,
        httpClient,
        new MultiAddressClient(httpClient, NEXT_ADDRESS_DELAY, true, MAX_RESPONSE_BYTES),
        null);
  }

  private HttpAccountClient(
      URI serviceUri,
      HttpClient httpClient,
      MultiAddressClient sender,
      @Nullable AddressFamily family) {
    if (serviceUri.getHost() == null || !String.valueOf(serviceUri.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "account service URI is "
              + Urls.formatOrigin(serviceUri)
              + "; expected http(s)://HOST[:PORT][/PATH]");
    }
    this.serviceUri = serviceUri;
    this.httpClient = httpClient;
    this.sender = sender;
    this.family = family;
  }

  /**
   * Asks for the descriptor of {@code titleName} with the next credential, which saves a round trip
   * if a viewer opens that title right after its start. Returns this client.
   */
  public HttpAccountClient setFirstTitle(String titleName) {
    firstTitleName.set(titleName);
    return this;
  }

  /**
   * Signs each request in with a token from {@code provider}, as a service with a login requires.
   * Call it before a viewer starts. Returns this client.
   */
  public HttpAccountClient setLoginTokenProvider(LoginTokenProvider provider) {
    loginTokens = new LoginTokens(provider);
    return this;
  }

  @Override
  public AccountClient selectFamily(AddressFamily newFamily) {
    var client = new HttpAccountClient(serviceUri, httpClient, sender, newFamily);
    client.loginTokens = loginTokens;
    return client;
  }

  @Override
  public CredentialGrant fetchCredential(@Nullable Credential previous) throws IOException {
    String titleName = firstTitleName.getAndSet(null);
    if (titleName == null) {
      return sendRequest("POST", CREDENTIALS_PATH, previous, CredentialGrant::fromJson);
    }
    JoinGrant grant =
        sendRequest(
            "POST", CREDENTIALS_PATH + formatTitleQuery(titleName), previous, JoinGrant::fromJson);
    earlyDescriptor.set(new EarlyDescriptor(titleName, grant, MonotonicClock.readMs()));
    return grant.credential();
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    EarlyDescriptor early = earlyDescriptor.getAndSet(null);
    if (early != null
        && early.grant.descriptor() != null
        && early.titleName.equals(titleName)
        && early.grant.credential().credential().equals(credential)
        && MonotonicClock.readMs() - early.receivedMs <= MAX_EARLY_DESCRIPTOR_AGE_MS) {
      return early.grant.descriptor().resolveUrls(getBaseUri());
    }
    return sendRequest("GET", formatDescriptorPath(titleName), credential, this::parseDescriptor);
  }

  @Override
  public TitleDescriptor renewDescriptor(TitleDescriptor previous, Credential credential)
      throws IOException {
    String path =
        "%s&id=%s&digest=%s"
            .formatted(
                formatDescriptorPath(previous.name()),
                previous.title().id(),
                previous.manifestDigest());
    return sendRequest("GET", path, credential, this::parseDescriptor);
  }

  @Override
  public Optional<TitleDescriptor> fetchCopyDescriptor(int titleId, Credential credential)
      throws IOException {
    return Optional.of(
        sendRequest(
            "GET", formatDescriptorPath("") + "&id=" + titleId, credential, this::parseDescriptor));
  }

  @Override
  public HttpClient getHttpClient() {
    return httpClient;
  }

  private URI getBaseUri() {
    String basePath = serviceUri.getRawPath().replaceFirst("/+$", "");
    return URI.create(
        serviceUri.getScheme() + "://" + serviceUri.getRawAuthority() + basePath + "/");
  }

  private TitleDescriptor parseDescriptor(byte[] json) {
    return TitleDescriptor.fromJson(json).resolveUrls(getBaseUri());
  }

  private String formatDescriptorPath(String titleName) {
    return "/v1/descriptor" + formatTitleQuery(titleName);
  }

  private String formatTitleQuery(String titleName) {
    return "?title="
        + URLEncoder.encode(titleName, UTF_8)
        + (family == null ? "" : "&family=" + family.name().toLowerCase(Locale.ROOT));
  }

  private <T> T sendRequest(
      String method, String path, @Nullable Credential credential, Function<byte[], T> parser)
      throws IOException {
    LoginTokens tokens = loginTokens;
    if (tokens == null) {
      return sendAttempt(method, path, credential, null, parser);
    }
    String token = tokens.fetchToken(false);
    try {
      return sendAttempt(method, path, credential, token, parser);
    } catch (AccessRefusedException e) {
      String newToken = e.isLoginRejected() ? tokens.fetchToken(true) : token;
      if (newToken.equals(token)) {
        throw e;
      }
      return sendAttempt(method, path, credential, newToken, parser);
    }
  }

  private <T> T sendAttempt(
      String method,
      String path,
      @Nullable Credential credential,
      @Nullable String loginToken,
      Function<byte[], T> parser)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(getBaseUri() + path.substring(1)));
    if (credential != null) {
      request.header("Authorization", "Bearer " + credential.toText());
    }
    if (loginToken != null) {
      request.header(ServiceRequests.LOGIN_HEADER, loginToken);
    }
    String prefix = "account service " + Urls.formatOrigin(serviceUri) + ": ";
    HttpResponse<byte[]> response;
    try {
      ServiceRequests.checkConfidential(serviceUri);
      response = Futures.awaitResult(sender.sendAsync(request, method, new byte[0]), TIMEOUT);
      ClientTls.checkServerCertificate(response);
    } catch (IOException e) {
      if (e instanceof InterruptedIOException && Thread.currentThread().isInterrupted()) {
        throw e;
      }
      throw new IOException(prefix + ServiceRequests.describeFailure(e), e);
    }
    int status = response.statusCode();
    if (status != 200) {
      String message = describeError(response);
      if (ServiceRequests.hasErrorCode(response.body(), ServiceRequests.LOGIN_REJECTED_CODE)) {
        throw new AccessRefusedException(prefix + message, true);
      }
      boolean isStale = response.headers().firstValue(ServiceRequests.STALE_HEADER).isPresent();
      throw switch (status) {
        // A request for a credential needs none, so another credential would not help.
        case 401 ->
            path.startsWith(CREDENTIALS_PATH)
                ? new AccessRefusedException(prefix + message)
                : new CredentialRejectedException(prefix + message, isStale);
        case 403 -> new AccessRefusedException(prefix + message);
        case 410 -> new TitleWithdrawnException(message, isStale);
        default -> new IOException(prefix + message);
      };
    }
    try {
      return parser.apply(response.body());
    } catch (IllegalArgumentException e) {
      throw new IOException(prefix + e.getMessage(), e);
    }
  }

  /** A proxy's error body may repeat the request's URL, or a token from it. */
  private String describeError(HttpResponse<byte[]> response) {
    String message = ServiceRequests.describeResponse(response.statusCode(), response.body());
    return Urls.containsSecret(message, serviceUri)
        ? "HTTP status " + response.statusCode()
        : message;
  }
}
