package com.sowatch.tracker.map;

import com.sowatch.http.HttpError;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.TrackerNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link MapCluster} of a running tracker. */
public record ControlMapCluster(ControlPlane plane) implements MapCluster {

  /** The key of the control table that names the committed version. */
  public static final String HEAD_KEY = MapPublisher.HEAD_KEY;

  /** Returns the version that a value of {@link #HEAD_KEY} names, or 0 for null. */
  public static long parseHeadVersion(@Nullable String head) {
    return VersionInfo.parseVersion(head);
  }

  @Override
  public List<URI> getPeerUrls() {
    if (!plane.getLayout().hasValue()) {
      return List.of();
    }
    return plane.getLayout().getValue().getMembers().stream()
        .filter(node -> node.id() != plane.getNodeId())
        .map(TrackerNode::adminUrl)
        .toList();
  }

  @Override
  public boolean isControlLeader() {
    return plane.getStore().isLeader();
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
  public boolean compareAndSet(String key, @Nullable String expected, @Nullable String value)
      throws IOException {
    return runTransaction(draft -> {
      String current = draft.getValue(key);
      if (!Objects.equals(current, expected)) {
        // After a lost response, the transaction is rerun against its own write.
        return Objects.equals(current, value);
      }
      draft.putValue(key, value);
      return true;
    });
  }

  @Override
  public void reportProblem(String problem) {
    plane.reportMapProblem(problem);
  }

  private <T> T runTransaction(Function<ControlStore.Draft, T> body) throws IOException {
    try {
      T result = plane.getStore().runTransaction(body);
      // Without the layout, this tracker would take itself for a majority.
      if (!plane.getLayout().hasValue()) {
        throw new HttpError(503, "the cluster has not formed yet");
      }
      return result;
    } catch (ReplicationException e) {
      throw new HttpError(503, String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the control group");
    }
  }
}
