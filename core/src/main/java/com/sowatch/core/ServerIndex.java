package com.sowatch.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The shard's servers, by site. A site is the servers of one group. */
final class ServerIndex {
  /** The servers of one group. They share a cost, and they tend to fail together. */
  static final class Site {
    final int group;
    final List<Member> servers = new ArrayList<>();
    final Reputation reputation = new Reputation();

    /** A superset of the servers' titles. */
    private final TitleSet titles = new TitleSet();

    private Site(int group) {
      this.group = group;
    }
  }

  private final Locator locator;
  private final Map<Integer, Site> sitesByGroup = new TreeMap<>();
  private int version = 1;

  ServerIndex(Locator locator) {
    this.locator = locator;
  }

  void addServer(Member server) {
    server.site = sitesByGroup.computeIfAbsent(locator.locateMember(server), Site::new);
    server.site.servers.add(server);
    addTitles(server);
  }

  void removeServer(Member server) {
    Site site = server.site;
    if (site != null) {
      site.servers.remove(server);
      server.site = null;
      if (site.servers.isEmpty()) {
        sitesByGroup.remove(site.group);
        version++;
      }
    }
  }

  /** Adds the server's titles to its site, if it has one. */
  void addTitles(Member server) {
    if (server.site != null
        && server.titles != null
        && server.site.titles.addTitles(server.titles)) {
      version++;
    }
  }

  void relocateServers() {
    List<Member> servers =
        sitesByGroup.values().stream().flatMap(site -> site.servers.stream()).toList();
    sitesByGroup.clear();
    version++;
    servers.forEach(this::addServer);
  }

  /** Returns two holders of the swarm's title from each site, live or not. */
  Stream<Member> findSpareServers(Swarm swarm) {
    return Arrays.stream(findSites(swarm))
        .flatMap(site ->
            site.servers.stream()
                .filter(server -> server.findEndPiece(swarm.titleId, 0) > 0)
                .limit(2));
  }

  /** Returns the sites that may hold the swarm's title. */
  Site[] findSites(Swarm swarm) {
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
