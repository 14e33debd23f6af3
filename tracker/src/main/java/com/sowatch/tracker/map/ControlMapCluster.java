package com.sowatch.tracker.map;

import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.ClusterView;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Layout;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The {@link MapCluster} of a running tracker. */
public record ControlMapCluster(ControlPlane plane) implements MapCluster {

  /** The key of the control table that names the committed version. */
  public static final String HEAD_KEY = MapPublisher.HEAD_KEY;

  /** Present while viewers may have seen a higher version, which the control group has lost. */
  public static final String RENUMBERING_KEY = "maps/renumbering";

  /** Returns the version that a value of {@link #HEAD_KEY} names, or 0 for null. */
  public static long parseHeadVersion(@Nullable String head) {
    return VersionInfo.parseVersion(head);
  }

  @Override
  public List<URI> getPeerUrls() {
    return plane.getLayout().hasValue() ? listPeerUrls(plane.getLayout().getValue()) : List.of();
  }

  @Override
  public URI getOwnUrl() {
    return plane.getAdminUrl();
  }

  @Override
  public @Nullable String findFoundingId() {
    return plane.findFoundingId();
  }

  @Override
  public long getTermId() {
    return plane.getTermId();
  }

  @Override
  public boolean hasTerm(long termId) {
    return plane.hasTerm(termId);
  }

  private List<URI> listPeerUrls(Layout layout) {
    return layout.getMembers().stream()
        .filter(node -> node.id() != plane.getNodeId())
        .map(TrackerNode::adminUrl)
        .toList();
  }

  @Override
  public void addListener(Runnable listener) {
    plane.getStore().addListener(listener);
  }

  @Override
  public boolean isControlLeader() {
    return plane.getStore().isLeader();
  }

  @Override
  public boolean hasRunningMajority() throws InterruptedException {
    ClusterView view = plane.collectView();
    return 2 * view.reports().size() > view.layout().getMemberIds().size();
  }

  @Override
  public Map<String, String> readLocalValues(String prefix) {
    return plane.getStore().getValues(prefix);
  }

  @Override
  public @Nullable String readLatestValue(String key) throws IOException {
    return runTransaction(draft -> Optional.ofNullable(draft.getValue(key))).orElse(null);
  }

  @Override
  public void confirmLocalValues() throws IOException {
    callControlGroup(() -> {
      plane.getStore().confirmCopy();
      return this;
    });
  }

  @Override
  public boolean hasConfirmedLocalValues() {
    return plane.getStore().getConfirmationAgeMs() < Long.MAX_VALUE;
  }

  @Override
  public boolean isFollowingLeader() {
    return plane.getStore().isFollowingLeader();
  }

  @Override
  public void checkDisk() throws HttpError {
    plane.checkDisk();
  }

  @Override
  public WriteGuard createGuard(HttpCall call) throws IOException {
    return callControlGroup(() -> WriteGuard.fromCall(call, plane.getStore()));
  }

  @Override
  public void reportProblem(String problem) {
    plane.reportMapProblem(problem);
  }

  @Override
  public <T> T runTransaction(TransactionBody<T> body) throws IOException {
    return callControlGroup(() ->
        plane
            .getStore()
            .runTransaction(draft -> {
              try {
                return body.runAttempt(new DraftTable(this, draft));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }));
  }

  private <T> T callControlGroup(ControlCall<T> call) throws IOException {
    try {
      T result = call.runCall();
      // Without the layout, this tracker would take itself for a majority.
      if (!plane.getLayout().hasValue()) {
        throw new HttpError(503, ControlPlane.UNINITIALIZED_PROBLEM);
      }
      return result;
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    } catch (ReplicationException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the control group");
    }
  }

  private interface ControlCall<T> {
    T runCall() throws IOException, InterruptedException;
  }

  private record DraftTable(ControlMapCluster cluster, ControlStore.Draft draft)
      implements MapCluster.Table {
    @Override
    public @Nullable String getValue(String key) {
      return draft.getValue(key);
    }

    @Override
    public void putValue(String key, @Nullable String value) {
      draft.putValue(key, value);
    }

    @Override
    public boolean claimSource(WriteGuard guard, String sourceName) {
      boolean isNew = draft.claimSubject(guard, "maps/" + sourceName);
      if (isNew) {
        draft.checkCategory(guard, "map-reverts");
      }
      return isNew;
    }

    @Override
    public void claimAllSources(WriteGuard guard) {
      if (draft.claimSubject(guard, "map-reverts/all")) {
        draft.checkCategory(guard, "maps");
      }
    }

    @Override
    public List<URI> getPeerUrls() throws HttpError {
      String text = draft.getValue(ControlPlane.LAYOUT_KEY);
      Layout layout = text == null ? null : Json.MAPPER.readValue(text, Layout.class);
      int nodeId = cluster.plane.getNodeId();
      if (layout == null
          || layout.getMembers().stream()
              .noneMatch(
                  node -> node.id() == nodeId && node.adminUrl().equals(cluster.getOwnUrl()))) {
        throw new HttpError(503, "tracker " + nodeId + " is not a member");
      }
      return cluster.listPeerUrls(layout);
    }
  }
}
