package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a viewer needs to start a title.
 *
 * @param servers one live server of each site that holds the title, nearest first; empty while no
 *     shard has heard from any
 * @param version of the title's {@link TitleRecord}
 * @param servedId if the name has replaced titles, the last of its ids that a server has had. The
 *     name never returns to a lower one
 * @param tree null if the title has no block hashes
 * @param origins null if only servers hold the title
 */
public record TitleLocation(
    CatalogueEntry entry,
    TrackerDirectory directory,
    List<ServerAddress> servers,
    long version,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer servedId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TreeRoot tree,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TitleOrigins origins) {
  public TitleLocation(
      CatalogueEntry entry, TrackerDirectory directory, List<ServerAddress> servers, long version) {
    this(entry, directory, servers, version, null, null, null);
  }

  /** Returns whether a viewer has a source to try. An origin may be faulty. */
  public boolean hasSource() {
    return !servers.isEmpty() || origins != null;
  }

  public TitleLocation withVersion(long newVersion) {
    return new TitleLocation(entry, directory, servers, newVersion, servedId, tree, origins);
  }

  public TitleLocation withServedId(@Nullable Integer newServedId) {
    return new TitleLocation(entry, directory, servers, version, newServedId, tree, origins);
  }

  public TitleLocation withTree(@Nullable TreeRoot newTree) {
    return new TitleLocation(entry, directory, servers, version, servedId, newTree, origins);
  }

  public TitleLocation withOrigins(@Nullable TitleOrigins newOrigins) {
    return new TitleLocation(entry, directory, servers, version, servedId, tree, newOrigins);
  }
}
