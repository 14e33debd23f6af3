package com.sowatch.core.ranking;

import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.TitleSet;
import com.sowatch.core.state.MemberTables;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes a shard's servers to operators. */
public final class ServerInspector {
  private final MemberTables tables;
  private final Locator locator;
  private final ServerIndex servers;
  private final Ranker ranker;

  public ServerInspector(MemberTables tables, Indexes indexes, Ranker ranker) {
    this.tables = tables;
    locator = indexes.locator();
    servers = indexes.servers();
    this.ranker = ranker;
  }

  /** Returns every server, or only the holders of {@code titleId} if that is not null. */
  public List<ServerState> listServers(@Nullable Integer titleId, long nowMs) {
    return servers
        .streamServers()
        .filter(server -> titleId == null || tables.holdings.hasPiece(server, titleId, 0))
        .mapToObj(server -> describeServer(server, nowMs))
        .toList();
  }

  /** Returns the ids of the titles that a list can name a server for. */
  public BitSet findServedTitleIds(long nowMs) {
    var titles = new TitleSet();
    servers
        .streamServers()
        .filter(
            server -> tables.availability.isListable(server, nowMs) && !ranker.isExcluded(server))
        .mapToObj(tables.holdings::findTitles)
        .filter(Objects::nonNull)
        .forEach(titles::addTitles);
    return BitSet.valueOf(titles.toBitmap());
  }

  private ServerState describeServer(int server, long nowMs) {
    TitleSet titles = tables.holdings.findTitles(server);
    return ServerState.fromSlotTimes(
        tables.members.getPeerId(server),
        tables.members.getEndpoint(server, tables.supplies.getPort(server)),
        locator.getTopology().getGroupName(locator.locateMember(server)),
        tables.availability.isListable(server, nowMs),
        ranker.isExcluded(server),
        tables.slots.getBudget(server),
        tables.slots.getLeasedTime(server),
        titles == null ? 0 : titles.countTitles());
  }
}
