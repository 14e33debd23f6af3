package com.sowatch.tracker.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.alto.service.AltoResource;
import com.sowatch.alto.service.UpdateStreamClient;
import com.sowatch.alto.service.UpstreamResources;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.util.List;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;

/** HTTP requests to the ALTO server of a {@link Subscription}. Closing it aborts them. */
final class UpstreamConnection implements AutoCloseable {
  private final Subscription subscription;
  private final CloseableHttpClient client;

  UpstreamConnection(Subscription subscription) throws IOException {
    this.subscription = subscription;
    client = UpstreamClients.createClient(subscription);
  }

  UpstreamResources readDirectory() throws IOException {
    URI url = subscription.directoryUrl();
    HttpClientContext context = HttpClientContext.create();
    try (InputStream body = sendRequest(new HttpGet(url), AltoResource.DIRECTORY, context)) {
      List<URI> redirects = context.getRedirectLocations().getAll();
      return UpstreamResources.fromDirectory(
          redirects.isEmpty() ? url : redirects.getLast(), JsonInput.readSmallDocument(body));
    } catch (AltoException e) {
      throw e.withContext(
          "the response of " + Urls.formatOrigin(url) + " is not a usable ALTO directory");
    }
  }

  /** Fails if the server changed its network map between the two requests. */
  SourceMaps fetchMaps(UpstreamResources resources) throws IOException {
    MapDraft draft = new MapDraft(SourceMaps.EMPTY);
    try (InputStream body =
        sendRequest(new HttpGet(resources.networkUri()), AltoResource.NETWORK_MAP)) {
      draft.readNetworkMap(body, false);
    }
    try (InputStream body = sendRequest(new HttpGet(resources.costUri()), AltoResource.COST_MAP)) {
      draft.readCostMap(body, false);
    }
    return draft.buildMaps();
  }

  InputStream openUpdateStream(URI url, UpstreamResources resources, SourceMaps base)
      throws IOException {
    var request = new HttpPost(url);
    request.setEntity(
        new ByteArrayEntity(
            UpdateStreamClient.createRequest(resources, base).toString().getBytes(UTF_8),
            ContentType.create(AltoResource.UPDATES.getRequestMediaType())));
    return sendRequest(request, AltoResource.UPDATES);
  }

  private InputStream sendRequest(HttpUriRequestBase request, AltoResource resource)
      throws IOException {
    return sendRequest(request, resource, HttpClientContext.create());
  }

  private InputStream sendRequest(
      HttpUriRequestBase request, AltoResource resource, HttpClientContext context)
      throws IOException {
    String origin = Urls.redactUrls(request.getScheme() + "://" + request.getAuthority());
    request.setHeader("Accept", resource.getMediaType() + "," + AltoResource.ERROR_MEDIA_TYPE);
    ClassicHttpResponse response;
    try {
      response = client.executeOpen(null, request, context);
    } catch (ConnectException e) {
      throw new IOException("cannot connect to " + origin, e);
    }
    if (response.getCode() != 200) {
      request.cancel();
      throw new IOException(
          origin
              + " answered the request for "
              + resource.getMediaType()
              + " with HTTP status "
              + response.getCode()
              + explainStatus(response.getCode()));
    }
    return new FilterInputStream(response.getEntity().getContent()) {
      // The client's own close would read an update stream to its end.
      @Override
      public void close() {
        request.cancel();
      }
    };
  }

  private String explainStatus(int status) {
    return status == 401
            && subscription.login() != null
            && !ServiceRequests.isConfidential(subscription.directoryUrl())
        ? "; beyond loopback, Basic authentication needs https"
        : "";
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }
}
