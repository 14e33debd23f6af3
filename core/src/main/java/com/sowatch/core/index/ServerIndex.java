package com.sowatch.core.index;

import com.sowatch.core.member.Member;
import com.sowatch.core.member.TitleSet;
import com.sowatch.core.reputation.Reputation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The shard's servers, by site. A site is the servers of one group. */
public final class ServerIndex {
  /** The servers of one group. They share a cost, and they tend to fail together. */
  public static final class Site {
    public final int group;
    public final List<Member> servers = new ArrayList<>();
    public final Reputation reputation = new Reputation();

    /** A superset of the servers' titles. */
    private final TitleSet titles = new TitleSet();

    private Site(int group) {
      this.group = group;
    }
  }

  private final Locator locator;
  private final Map<Integer, Site> sitesByGroup = new TreeMap<>();
  private int version = 1;

  public ServerIndex(Locator locator) {
    this.locator = locator;
  }

  public void addServer(Member server) {
    server.index.site = sitesByGroup.computeIfAbsent(locator.locateMember(server), Site::new);
    server.index.site.servers.add(server);
    addTitles(server);
  }

  public void removeServer(Member server) {
    Site site = server.index.site;
    if (site != null) {
      site.servers.remove(server);
      server.index.site = null;
      if (site.servers.isEmpty()) {
        sitesByGroup.remove(site.group);
        version++;
      }
    }
  }

  /** Adds the server's titles to its site, if it has one. */
  public void addTitles(Member server) {
    if (server.index.site != null
        && server.record.titles != null
        && server.index.site.titles.addTitles(server.record.titles)) {
      version++;
    }
  }

  public void relocateServers() {
    List<Member> servers = streamServers().toList();
    sitesByGroup.clear();
    version++;
    servers.forEach(this::addServer);
  }

  /** Returns the servers that have offered slots in this term, live or not. */
  public Stream<Member> streamServers() {
    return sitesByGroup.values().stream().flatMap(site -> site.servers.stream());
  }

  /** Returns the sites that may hold the swarm's title. */
  public Site[] findSites(Swarm swarm) {
    if (swarm.sitesVersion != version) {
      swarm.sitesVersion = version;
      swarm.sites =
          sitesByGroup.values().stream()
              .filter(site -> site.titles.containsTitle(swarm.titleId))
              .toArray(Site[]::new);
      swarm.siteGroups = Arrays.stream(swarm.sites).mapToInt(site -> site.group).toArray();
    }
    return swarm.sites;
  }
}
