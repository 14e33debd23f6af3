package com.sowatch.server.account;

import com.sowatch.admin.TitleRecord;
import com.sowatch.server.catalogue.CatalogueFollower;
import org.jspecify.annotations.Nullable;

/** A name's current title, or with {@code titleId} one that may have been replaced. */
record TitleSelector(String name, @Nullable Integer titleId) {
  @Nullable TitleRecord findRecord(CatalogueFollower catalogue) {
    TitleRecord record =
        titleId == null ? catalogue.findLatestRecord(name) : catalogue.findRecord(titleId);
    return record != null && record.entry().name().equals(name) ? record : null;
  }
}
