package com.sowatch.core.ranking;

import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.TitleSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes a shard's servers to operators. */
public final class ServerInspector {
  private final Locator locator;
  private final ServerIndex servers;
  private final Ranker ranker;

  public ServerInspector(Locator locator, ServerIndex servers, Ranker ranker) {
    this.locator = locator;
    this.servers = servers;
    this.ranker = ranker;
  }

  /** Returns every server, or only the holders of {@code titleId} if that is not null. */
  public List<ServerState> listServers(@Nullable Integer titleId, long nowMs) {
    return servers
        .streamServers()
        .filter(server -> titleId == null || server.hasPiece(titleId, 0))
        .map(server ->
            ServerState.fromSlotTimes(
                server.peerId,
                server.getSender().getAddress().withPort(server.supply.port),
                locator.getTopology().getGroupName(locator.locateMember(server)),
                server.isListable(nowMs),
                ranker.isExcluded(server),
                server.supply.budget,
                server.account.leased,
                server.record.titles == null ? 0 : server.record.titles.countTitles()))
        .toList();
  }

  /** Returns the ids of the titles that a list can name a server for. */
  public BitSet findServedTitleIds(long nowMs) {
    var titles = new TitleSet();
    servers
        .streamServers()
        .filter(server -> server.isListable(nowMs) && !ranker.isExcluded(server))
        .map(server -> server.record.titles)
        .filter(Objects::nonNull)
        .forEach(titles::addTitles);
    return BitSet.valueOf(titles.toBitmap());
  }
}
