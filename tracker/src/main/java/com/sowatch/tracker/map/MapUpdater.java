package com.sowatch.tracker.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import com.sowatch.alto.MapChanges;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.control.WriteGuard;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's changes to the maps. They run one at a time, which bounds their memory. */
final class MapUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(MapUpdater.class);

  private static final int PREVIEWED_CHANGE_COUNT = 20;

  /** Applies the documents of a push. */
  @FunctionalInterface
  interface DraftEditor {
    void editDraft(MapDraft draft) throws IOException;
  }

  /** Reads the input of an update once, and returns the change to publish. */
  @FunctionalInterface
  private interface Preparation {
    MapPublisher.Change prepareChange(MapVersion base) throws IOException;
  }

  /**
   * What all updates have in common.
   *
   * @param expectedVersion if not null, the update applies only while this version is current
   */
  record Request(
      long id,
      WriteGuard guard,
      @Nullable Long expectedVersion,
      String description,
      LongSupplier bodyChecksum) {}

  private final MapPublisher publisher;
  private final MapReplica replica;
  private final Subscriptions subscriptions;
  private final Lock updateLock = new ReentrantLock(true);

  MapUpdater(MapPublisher publisher, MapReplica replica, Subscriptions subscriptions) {
    this.publisher = publisher;
    this.replica = replica;
    this.subscriptions = subscriptions;
  }

  /** Applies every check of {@link #pushMaps}, and publishes nothing. */
  PushPreview previewPush(@Nullable Long expectedVersion, String sourceName, DraftEditor editor)
      throws IOException, InterruptedException {
    updateLock.lockInterruptibly();
    try {
      MapVersion base = publisher.readLatestVersion();
      checkExpectedVersion(expectedVersion, base);
      MapPair oldMaps = base.sources().getSource(sourceName).maps();
      MapSources sources = preparePush(base, sourceName, editor).applyChange(base);
      MapMemory.checkSize(base.sources(), sources, HeapBudget.PROCESS);
      MapPair maps = sources.getSource(sourceName).maps();
      return new PushPreview(
          base.getVersion(),
          sourceName.equals(MapSources.OPERATOR)
              ? MapSummary.summarizeMaps(maps)
              : MapSummary.summarizeFeed(maps),
          MapChanges.listChanges(new MapDiff(oldMaps, maps), PREVIEWED_CHANGE_COUNT),
          oldMaps.network().getPrefixCount(),
          oldMaps.network().countPrefixesAbsentFrom(maps.network()));
    } finally {
      updateLock.unlock();
    }
  }

  VersionInfo pushMaps(Request request, String sourceName, DraftEditor editor)
      throws IOException, InterruptedException {
    return publishUpdate(request, sourceName, start -> preparePush(start, sourceName, editor));
  }

  private MapPublisher.Change preparePush(MapVersion start, String sourceName, DraftEditor editor)
      throws IOException {
    checkNotFollowed(sourceName, subscriptions.readSubscription(sourceName));
    SourceMaps original = start.sources().getSource(sourceName);
    MapDraft draft = new MapDraft(original);
    LOG.info("Map upload started for {}", sourceName);
    editor.editDraft(draft);
    LOG.info("Map upload ended for {}", sourceName);
    SourceMaps maps = draft.buildMaps();
    return base -> {
      if (!base.sources().getSource(sourceName).equals(original)) {
        throw new HttpError(
            409, "version " + base.getVersion() + " was published during the upload");
      }
      return base.sources().withSource(sourceName, maps);
    };
  }

  /** Replaces the operator's maps by {@link MapPublisher#publishSnapshot}. */
  VersionInfo restoreMaps(Request request, long version, DraftEditor editor)
      throws IOException, InterruptedException {
    checkArgument(request.expectedVersion() == null, "as_version excludes if_version");
    // A version can never be taken back, and MapService.stageBackup relies on this bound.
    checkArgument(
        version <= System.currentTimeMillis(), "as_version exceeds the Unix time in milliseconds");
    updateLock.lockInterruptibly();
    try {
      MapVersion start = publisher.readLatestSurvivingVersion();
      VersionInfo result = publisher.findResult(request.id());
      if (result != null) {
        return result;
      }
      checkNotFollowed(MapSources.OPERATOR, subscriptions.readSubscription(MapSources.OPERATOR));
      MapDraft draft = new MapDraft(start.sources().getSource(MapSources.OPERATOR));
      editor.editDraft(draft);
      SourceMaps maps = draft.buildMaps();
      List<String> names = List.of(MapSources.OPERATOR);
      return publisher.publishSnapshot(
          version,
          request.id(),
          request.description(),
          () ->
              publisher
                  .readLatestSurvivingVersion()
                  .sources()
                  .withSource(MapSources.OPERATOR, maps),
          (table, info) -> prepareCommit(table, request, info, names, names));
    } finally {
      updateLock.unlock();
    }
  }

  VersionInfo removeFeed(Request request, String ispName) throws IOException, InterruptedException {
    return publishUpdate(
        request,
        ispName,
        start -> {
          if (!start.sources().getFeeds().containsKey(ispName)) {
            throw new HttpError(404, "the ISP " + ispName + " has no feed");
          }
          return base -> base.sources().withSource(ispName, SourceMaps.EMPTY);
        });
  }

  VersionInfo revertMaps(Request request, long version) throws IOException, InterruptedException {
    return publishUpdate(
        request,
        null,
        _ -> {
          MapSources sources = replica.loadSources(version);
          return _ -> sources;
        });
  }

  /** A null {@code sourceName} stands for all sources. */
  private VersionInfo publishUpdate(
      Request request, @Nullable String sourceName, Preparation preparation)
      throws IOException, InterruptedException {
    updateLock.lockInterruptibly();
    try {
      MapVersion start = publisher.readLatestVersion();
      VersionInfo result = publisher.findResult(request.id());
      if (result != null) {
        return result;
      }
      checkExpectedVersion(request.expectedVersion(), start);
      MapPublisher.Change change = preparation.prepareChange(start);
      Set<String> claimedNames = new HashSet<>();
      Set<String> changedNames = new HashSet<>();
      return publisher.publishVersion(
          request.id(),
          request.description(),
          base -> {
            checkExpectedVersion(request.expectedVersion(), base);
            MapSources sources = change.applyChange(base);
            claimedNames.addAll(
                sourceName != null
                    ? Set.of(sourceName)
                    : Sets.union(
                        sources.sourcesByName().keySet(), base.sources().sourcesByName().keySet()));
            claimedNames.stream()
                .filter(name -> !sources.getSource(name).equals(base.sources().getSource(name)))
                .forEach(changedNames::add);
            return sources;
          },
          (table, info) -> {
            prepareCommit(table, request, info, claimedNames, changedNames);
            if (sourceName == null) {
              table.claimAllSources(request.guard());
            }
          });
    } finally {
      updateLock.unlock();
    }
  }

  private static void prepareCommit(
      MapCluster.Table table,
      Request request,
      VersionInfo info,
      Collection<String> claimedNames,
      Collection<String> changedNames)
      throws HttpError {
    for (String name : changedNames) {
      checkNotFollowed(name, Subscriptions.getSubscription(table, name));
    }
    for (String name : claimedNames) {
      if (!table.claimSource(request.guard(), name)) {
        throw new HttpError(409, "this request was already published under another request_id");
      }
    }
    RequestResults.putResult(table, info, request.bodyChecksum().getAsLong());
  }

  private static void checkExpectedVersion(@Nullable Long expectedVersion, MapVersion base)
      throws HttpError {
    if (expectedVersion != null && expectedVersion != base.getVersion()) {
      throw new HttpError(
          412, "the current map version is " + base.getVersion() + ", not " + expectedVersion);
    }
  }

  /** The next update from the upstream server would silently undo the operator's. */
  private static void checkNotFollowed(String sourceName, @Nullable Subscription subscription)
      throws HttpError {
    if (subscription != null) {
      throw new HttpError(
          409,
          "the source %s follows %s; end that first with 'sowatch map follow --stop%s'"
              .formatted(
                  sourceName,
                  subscription,
                  sourceName.equals(MapSources.OPERATOR) ? "" : " --isp " + sourceName));
    }
  }
}
