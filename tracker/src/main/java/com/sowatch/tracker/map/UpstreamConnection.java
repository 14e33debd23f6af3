package com.sowatch.tracker.map;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.alto.service.AltoResource;
import com.sowatch.alto.service.UpdateStreamClient;
import com.sowatch.alto.service.UpstreamResources;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.tls.ClientTls;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;

/** HTTP requests to the ALTO server of a {@link Subscription}. */
final class UpstreamConnection implements AutoCloseable {
  private final Subscription subscription;
  private final HttpClient client;

  UpstreamConnection(Subscription subscription) throws IOException {
    this.subscription = subscription;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL);
    String certificates = subscription.trustedCertificates();
    if (certificates != null) {
      Path trustFile = Files.createTempFile("trusted-certificates", ".pem");
      try {
        builder.sslContext(ClientTls.createContext(Files.writeString(trustFile, certificates)));
      } finally {
        Files.delete(trustFile);
      }
    } else {
      builder.sslContext(ClientTls.createDefaultContext());
    }
    client = builder.build();
  }

  UpstreamResources readDirectory() throws IOException {
    URI url = subscription.directoryUrl();
    try (InputStream body = sendRequest(HttpRequest.newBuilder(url), AltoResource.DIRECTORY)) {
      return UpstreamResources.fromDirectory(url, JsonInput.readSmallDocument(body));
    } catch (AltoException e) {
      throw e.withContext(url + " is not a usable ALTO directory");
    }
  }

  /** Fails if the server changed its network map between the two requests. */
  SourceMaps fetchMaps(UpstreamResources resources) throws IOException {
    MapDraft draft = new MapDraft(SourceMaps.EMPTY);
    try (InputStream body =
        sendRequest(HttpRequest.newBuilder(resources.networkUri()), AltoResource.NETWORK_MAP)) {
      draft.readNetworkMap(body, false);
    }
    try (InputStream body =
        sendRequest(HttpRequest.newBuilder(resources.costUri()), AltoResource.COST_MAP)) {
      draft.readCostMap(body, false);
    }
    return draft.buildMaps();
  }

  InputStream openUpdateStream(URI url, UpstreamResources resources, SourceMaps base)
      throws IOException {
    String body = UpdateStreamClient.createRequest(resources, base).toString();
    return sendRequest(
        HttpRequest.newBuilder(url)
            .header("Content-Type", AltoResource.UPDATES.getRequestMediaType())
            .POST(BodyPublishers.ofString(body)),
        AltoResource.UPDATES);
  }

  private InputStream sendRequest(HttpRequest.Builder request, AltoResource resource)
      throws IOException {
    URI url = request.build().uri();
    request.header("Accept", resource.getMediaType() + "," + AltoResource.ERROR_MEDIA_TYPE);
    if (subscription.credential() != null
        && url.resolve("/").equals(subscription.directoryUrl().resolve("/"))) {
      if (url.getScheme().equals("http")
          && !InetAddress.getByName(url.getHost()).isLoopbackAddress()) {
        throw new IOException("a credential is sent beyond loopback only over https");
      }
      request.header("Authorization", "Bearer " + subscription.credential());
    }
    HttpResponse<InputStream> response =
        IdleWatchdog.runWithTimeout(
            IdleWatchdog.DEFAULT_TIMEOUT, () -> awaitResponse(request.build()));
    if (response.statusCode() != 200) {
      response.body().close();
      throw new IOException(url + " answered with HTTP status " + response.statusCode());
    }
    return IdleWatchdog.guardInput(response.body(), IdleWatchdog.DEFAULT_TIMEOUT);
  }

  private HttpResponse<InputStream> awaitResponse(HttpRequest request) throws IOException {
    try {
      return client.send(request, BodyHandlers.ofInputStream());
    } catch (ConnectException e) {
      throw new IOException("cannot connect to " + request.uri(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + request.uri());
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
