package com.sowatch.core.index;

import com.sowatch.core.member.Member;
import com.sowatch.core.reputation.Reputation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shard's servers, by site. A site is the servers of one group. */
public final class ServerIndex {
  /** The servers of one group. They share a cost, and they tend to fail together. */
  public static final class Site {
    public final int group;
    public final List<Member> servers = new ArrayList<>();
    public final Reputation reputation = new Reputation();

    private final int index;

    private Site(int group, int index) {
      this.group = group;
      this.index = index;
    }
  }

  private final Locator locator;
  private final Map<Integer, Site> sitesByGroup = new TreeMap<>();

  /** By {@link Site#index}. A removed site leaves null. */
  private final List<@Nullable Site> sites = new ArrayList<>();

  private final SiteTitleMatrix titles = new SiteTitleMatrix();
  private int version = 1;
  private int serverCount;

  public ServerIndex(Locator locator) {
    this.locator = locator;
  }

  public void addServer(Member server) {
    server.index.site = sitesByGroup.computeIfAbsent(locator.locateMember(server), this::addSite);
    server.index.site.servers.add(server);
    serverCount++;
    addTitles(server);
  }

  public void removeServer(Member server) {
    Site site = server.index.site;
    if (site != null) {
      site.servers.remove(server);
      serverCount--;
      server.index.site = null;
      if (site.servers.isEmpty()) {
        removeSite(site);
      }
    }
  }

  /** Adds the server's titles to its site, if it has one. */
  public void addTitles(Member server) {
    if (server.index.site != null
        && server.record.titles != null
        && titles.addTitles(server.index.site.index, server.record.titles.toBitmap())) {
      version++;
    }
  }

  public void relocateServers() {
    List<Member> servers = streamServers().toList();
    List.copyOf(sitesByGroup.values()).forEach(this::removeSite);
    serverCount = 0;
    servers.forEach(this::addServer);
  }

  public int getServerCount() {
    return serverCount;
  }

  /** Returns the servers that have offered slots in this term, live or not. */
  public Stream<Member> streamServers() {
    return sitesByGroup.values().stream().flatMap(site -> site.servers.stream());
  }

  /** Returns the sites that may hold the swarm's title. */
  public Site[] findSites(Swarm swarm) {
    if (swarm.sitesVersion != version) {
      swarm.sitesVersion = version;
      int[] indexes = titles.findSiteIndexes(swarm.titleId);
      swarm.sites = new Site[indexes.length];
      swarm.siteGroups = new int[indexes.length];
      for (int i = 0; i < indexes.length; i++) {
        swarm.sites[i] = Objects.requireNonNull(sites.get(indexes[i]));
        swarm.siteGroups[i] = swarm.sites[i].group;
      }
    }
    return swarm.sites;
  }

  private Site addSite(int group) {
    if (!sites.contains(null)) {
      sites.add(null);
    }
    var site = new Site(group, sites.indexOf(null));
    sites.set(site.index, site);
    return site;
  }

  private void removeSite(Site site) {
    sitesByGroup.remove(site.group);
    sites.set(site.index, null);
    titles.clearSite(site.index);
    version++;
  }
}
