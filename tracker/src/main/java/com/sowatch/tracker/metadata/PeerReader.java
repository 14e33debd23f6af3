package com.sowatch.tracker.metadata;

import com.google.common.cache.Cache;
import com.google.common.collect.Maps;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.tracker.metadata.FilePlacement.Host;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the other trackers' copies, for one request or one batch of files. A tracker that has not
 * answered is not asked again. Thread-safe.
 */
final class PeerReader {
  /** Returns null for damaged content. */
  @FunctionalInterface
  interface ContentReader<T> {
    @Nullable T readContent(InputStream content) throws IOException;
  }

  private final AdminClient client;
  private final List<Host> peers;
  private final Set<URI> optionalUrls;
  private final Duration timeout;
  private final Cache<URI, Boolean> recentFailures;
  private final Map<URI, IOException> failuresBySilentUrl = new ConcurrentHashMap<>();

  /**
   * @param optionalUrls the peers that count as lacking a file if they fail
   * @param recentFailures the peers to ask last
   */
  PeerReader(
      AdminClient client,
      List<Host> peers,
      Set<URI> optionalUrls,
      Duration timeout,
      Cache<URI, Boolean> recentFailures) {
    this.client = client;
    this.peers = peers;
    this.optionalUrls = optionalUrls;
    this.timeout = timeout;
    this.recentFailures = recentFailures;
  }

  /** Does not ask the optional peers that have not answered {@code previous}. */
  void copySilentPeers(PeerReader previous) {
    failuresBySilentUrl.putAll(
        Maps.filterKeys(
            previous.failuresBySilentUrl,
            url -> optionalUrls.contains(url) && previous.optionalUrls.contains(url)));
  }

  /** Returns null if every peer lacks an intact copy. Throws status 503 if that is unknown. */
  <T> @Nullable T readFile(MetadataFile file, String query, ContentReader<T> reader)
      throws IOException {
    List<String> failures = new ArrayList<>();
    for (URI url : listUrls(file)) {
      InputStream content = null;
      try {
        content = openContent(url, MetadataReplicator.formatLocalPath(file) + query);
        T result =
            content == null ? null : reader.readContent(IdleWatchdog.guardInput(content, timeout));
        if (result != null) {
          return result;
        }
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (content != null || !optionalUrls.contains(url)) {
          failures.add(url + ": " + ServiceRequests.describeFailure(e));
        }
        recentFailures.put(url, true);
      } finally {
        if (content != null) {
          content.close();
        }
      }
    }
    if (!failures.isEmpty()) {
      throw new HttpError(503, "cannot copy " + file.getName() + ": " + failures);
    }
    return null;
  }

  private List<URI> listUrls(MetadataFile file) {
    List<URI> urls = new ArrayList<>();
    List<URI> lastUrls = new ArrayList<>();
    for (Host host : FilePlacement.rankHosts(file, peers)) {
      (recentFailures.getIfPresent(host.url()) == null ? urls : lastUrls).add(host.url());
    }
    urls.addAll(lastUrls);
    return urls;
  }

  /** Returns null if the tracker lacks the file. */
  private @Nullable InputStream openContent(URI url, String path) throws IOException {
    IOException earlierFailure = failuresBySilentUrl.get(url);
    if (earlierFailure != null) {
      throw earlierFailure;
    }
    try {
      return client.sendRequest(url, path, request -> request.timeout(timeout)).body();
    } catch (HttpError e) {
      if (e.getStatus() != 404) {
        throw e;
      }
      return null;
    } catch (IOException e) {
      failuresBySilentUrl.put(url, e);
      throw e;
    }
  }
}
