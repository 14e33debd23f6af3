package com.sowatch.admin;

import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;

/**
 * What a viewer needs to start a title.
 *
 * @param servers one live server of each site that holds the title, nearest first; empty while no
 *     shard has heard from any
 * @param version of the title's {@link TitleRecord}
 */
public record TitleLocation(
    CatalogueEntry entry, TrackerDirectory directory, List<ServerAddress> servers, long version) {}
