package com.sowatch.tracker.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Runs queries. Every failure is an {@link HttpError} with status 502. */
final class PrometheusClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The values are by step. A step without one is absent. */
  record Series(Map<String, String> labels, Map<Integer, Double> values) {}

  private final URI url;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .build();

  PrometheusClient(URI url) {
    this.url = url;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  /** Evaluates {@code query} at the end of each step. */
  List<Series> queryRange(String query, Period period) throws HttpError, InterruptedException {
    String form =
        "query=%s&start=%s&end=%s&step=%dms"
            .formatted(
                URLEncoder.encode(query, UTF_8),
                period.getStepEnd(0),
                period.end(),
                period.stepMs());
    List<Series> results = new ArrayList<>();
    parseSeries(postForm("query_range", form))
        .forEach((labels, samples) -> {
          var series = new Series(labels, new TreeMap<>());
          samples.forEach((timeMs, value) -> series.values().put(period.findStep(timeMs), value));
          results.add(series);
        });
    return results;
  }

  /** Returns the stored samples by their series' labels, and by their Unix time in ms. */
  Map<Map<String, String>, NavigableMap<Long, Double>> querySamples(
      String selector, Instant start, Instant end) throws HttpError, InterruptedException {
    String query = selector + "[" + Duration.between(start, end).toMillis() + "ms]";
    return parseSeries(
        postForm("query", "query=%s&time=%s".formatted(URLEncoder.encode(query, UTF_8), end)));
  }

  private static Map<Map<String, String>, NavigableMap<Long, Double>> parseSeries(
      JsonNode document) {
    Map<Map<String, String>, NavigableMap<Long, Double>> series = new HashMap<>();
    for (JsonNode result : document.path("data").path("result")) {
      Map<String, String> labels = new HashMap<>();
      result.path("metric").forEachEntry((name, value) -> labels.put(name, value.asString()));
      labels.remove("__name__");
      NavigableMap<Long, Double> samples = new TreeMap<>();
      for (JsonNode sample : result.path("values")) {
        samples.put(
            Math.round(1_000 * sample.path(0).asDouble()),
            Double.valueOf(sample.path(1).asString()));
      }
      series.put(labels, samples);
    }
    return series;
  }

  private JsonNode postForm(String path, String form) throws HttpError, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url.toString().replaceAll("/$", "") + "/api/v1/" + path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .timeout(TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(form))
            .build();
    HttpResponse<byte[]> response;
    try {
      response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException e) {
      throw describeFailure(ServiceRequests.describeFailure(e));
    }
    if (response.statusCode() != 200) {
      throw describeFailure(
          ServiceRequests.describeResponse(response.statusCode(), response.body()));
    }
    try {
      JsonNode document = Json.MAPPER.readTree(response.body());
      if (!document.path("data").path("result").isArray()) {
        throw describeFailure("its response is no query result");
      }
      return document;
    } catch (JacksonException _) {
      throw describeFailure("its response is not JSON");
    }
  }

  private HttpError describeFailure(String cause) {
    return new HttpError(
        502, "cannot query Prometheus at prometheus_url, " + Urls.formatOrigin(url) + ": " + cause);
  }
}
