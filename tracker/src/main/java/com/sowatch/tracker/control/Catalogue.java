package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The registered titles. Ids are dense, and neither an id nor a name is ever reused. */
public final class Catalogue {
  private static final String COUNT_KEY = "titles/count";
  private static final String ENTRY_PREFIX = "titles/entry/";
  private static final String NAME_PREFIX = "titles/name/";

  private final ControlStore store;

  public Catalogue(ControlStore store) {
    this.store = store;
  }

  /** Returns the entry under the registration's name: a new one, or one that existed before. */
  public CatalogueEntry registerTitle(TitleRegistration registration) throws InterruptedException {
    return store.runTransaction(draft -> {
      String existing = draft.getValue(ENTRY_PREFIX + registration.name());
      if (existing != null) {
        return parseEntry(existing);
      }
      int titleId = Integer.parseInt(Objects.requireNonNullElse(draft.getValue(COUNT_KEY), "0"));
      CatalogueEntry entry = registration.createEntry(titleId);
      draft.putValue(COUNT_KEY, Integer.toString(titleId + 1));
      draft.putValue(ENTRY_PREFIX + entry.name(), Json.toText(entry));
      draft.putValue(NAME_PREFIX + titleId, entry.name());
      return entry;
    });
  }

  /** Returns a title's entry or null. A miss asks the leader, since the title may be new. */
  public @Nullable CatalogueEntry findTitle(String name) throws InterruptedException {
    if (store.getValue(ENTRY_PREFIX + name) == null) {
      store.refreshCopy();
    }
    String text = store.getValue(ENTRY_PREFIX + name);
    return text == null ? null : parseEntry(text);
  }

  public @Nullable String findName(int titleId) {
    return store.getValue(NAME_PREFIX + titleId);
  }

  /** Returns every entry, by name. */
  public List<CatalogueEntry> listTitles() throws InterruptedException {
    store.refreshCopy();
    return store.getValues(ENTRY_PREFIX).values().stream().map(Catalogue::parseEntry).toList();
  }

  private static CatalogueEntry parseEntry(String text) {
    return Json.MAPPER.readValue(text, CatalogueEntry.class);
  }
}
