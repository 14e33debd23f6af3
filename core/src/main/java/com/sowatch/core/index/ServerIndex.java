package com.sowatch.core.index;

import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.TitleSet;
import com.sowatch.core.reputation.Reputation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The shard's servers, by site. A site is the servers of one group. */
public final class ServerIndex {
  /** The servers of one group. They share a cost, and they tend to fail together. */
  public static final class Site {
    public final int group;
    public final int index;
    public final Reputation reputation = new Reputation();
    private final IntArrayList servers = new IntArrayList();

    private Site(int group, int index) {
      this.group = group;
      this.index = index;
    }

    public int getServerCount() {
      return servers.size();
    }

    public int getServer(int serverIndex) {
      return servers.getInt(serverIndex);
    }

    public IntStream streamServers() {
      return IntStream.range(0, servers.size()).map(servers::getInt);
    }
  }

  /** The sites that may hold one title, which its swarm caches. */
  public static final class TitleSites {
    static final TitleSites UNKNOWN = new TitleSites(0, new Site[0]);

    private final int version;
    private final Site[] sites;

    /** So that a scan skips a distant site without reading it. */
    private final int[] groups;

    private TitleSites(int version, Site[] sites) {
      this.version = version;
      this.sites = sites;
      groups = new int[sites.length];
      Arrays.setAll(groups, index -> sites[index].group);
    }

    public Site getSite(int index) {
      return sites[index];
    }

    /** Returns the group of each site. The caller must not modify the array. */
    public int[] getGroups() {
      return groups;
    }

    public Stream<Site> streamSites() {
      return Arrays.stream(sites);
    }
  }

  private static final int NO_SITE = -1;
  private static final IntColumn SITE_INDEX = MemberLayout.SERVER_INDEX.addInt(17, NO_SITE);

  private final Rows rows;
  private final Holdings holdings;
  private final Locator locator;
  private final Map<Integer, Site> sitesByGroup = new TreeMap<>();

  /** By {@link Site#index}. A removed site leaves null. */
  private final List<@Nullable Site> sites = new ArrayList<>();

  private final SiteTitleMatrix titles = new SiteTitleMatrix();
  private int version = 1;
  private int serverCount;

  public ServerIndex(Rows rows, Holdings holdings, Locator locator) {
    this.rows = rows;
    this.holdings = holdings;
    this.locator = locator;
  }

  /** Returns null unless the member is a server that has offered slots in this term. */
  public @Nullable Site findSite(int member) {
    int index = getSiteIndex(member);
    return index == NO_SITE ? null : sites.get(index);
  }

  /** Returns a negative number if {@link #findSite} would return null. */
  public int getSiteIndex(int member) {
    return rows.get(member, SITE_INDEX);
  }

  /** Does nothing if the server has a site. */
  public void addServer(int server) {
    if (getSiteIndex(server) == NO_SITE) {
      Site site = sitesByGroup.computeIfAbsent(locator.locateMember(server), this::addSite);
      rows.set(server, SITE_INDEX, site.index);
      site.servers.addInt(server);
      serverCount++;
      addTitles(server);
    }
  }

  public void removeServer(int server) {
    Site site = findSite(server);
    if (site != null) {
      site.servers.removeInt(server);
      serverCount--;
      rows.set(server, SITE_INDEX, NO_SITE);
      if (site.servers.isEmpty()) {
        removeSite(site);
      }
    }
  }

  /** Adds the server's titles to its site, if it has one. */
  public void addTitles(int server) {
    TitleSet serverTitles = holdings.findTitles(server);
    if (getSiteIndex(server) != NO_SITE
        && serverTitles != null
        && titles.addTitles(getSiteIndex(server), serverTitles.toBitmap())) {
      version++;
    }
  }

  public void relocateServers() {
    int[] servers = streamServers().toArray();
    Arrays.stream(servers).forEach(this::removeServer);
    Arrays.stream(servers).forEach(this::addServer);
  }

  public int getServerCount() {
    return serverCount;
  }

  /** Returns the servers that have offered slots in this term, live or not. */
  public IntStream streamServers() {
    return sitesByGroup.values().stream().flatMapToInt(Site::streamServers);
  }

  public TitleSites findSites(Swarm swarm) {
    if (swarm.getSites().version != version) {
      int[] indexes = titles.findSiteIndexes(swarm.titleId);
      Site[] titleSites = new Site[indexes.length];
      Arrays.setAll(titleSites, i -> Objects.requireNonNull(sites.get(indexes[i])));
      swarm.setSites(new TitleSites(version, titleSites));
    }
    return swarm.getSites();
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
