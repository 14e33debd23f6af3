package com.sowatch.admin;

import java.util.Locale;

/**
 * The catalogue's state of one title id. Of two records for an id, the higher version is current.
 *
 * @param deletionEpochSecond when a title that another has replaced under its name is deleted; 0 if
 *     it has not been replaced
 * @param version 0 for a name's first title, else the Unix time in ms of the registration or of the
 *     latest change of state, so that those before and after a restore are ordered too. A
 *     replacement or a change of origins only increments it, and so outranks no lost withdrawal
 */
public record TitleRecord(
    CatalogueEntry entry, State state, long deletionEpochSecond, long version) {
  /** Whether a title may be delivered. */
  public enum State {
    AVAILABLE,
    /** Not delivered, until the withdrawal is undone. */
    WITHDRAWN,
    /** Never delivered again. Servers delete its file. */
    DELETED
  }

  public TitleRecord {
    if (entry == null || entry.title() == null || state == null) {
      throw new IllegalArgumentException("a title record needs an entry and a state");
    }
  }

  /** Returns the record of a title that has not changed since its registration. */
  public static TitleRecord fromEntry(CatalogueEntry entry) {
    return new TitleRecord(entry, State.AVAILABLE, 0, 0);
  }

  public TitleRecord withState(State newState) {
    return new TitleRecord(entry, newState, deletionEpochSecond, version);
  }

  public TitleRecord withVersion(long newVersion) {
    return new TitleRecord(entry, state, deletionEpochSecond, newVersion);
  }

  public int getId() {
    return entry.title().id();
  }

  public boolean isAvailable() {
    return state == State.AVAILABLE;
  }

  /** Returns whether the title's name refers to this id. */
  public boolean isCurrent() {
    return state != State.DELETED && deletionEpochSecond == 0;
  }

  /** Returns whether {@code other} has the same name and content, under any id. */
  public boolean hasEqualContent(TitleRecord other) {
    return TitleNames.isEquivalent(entry.name(), other.entry.name())
        && entry.manifestDigest().equals(other.entry.manifestDigest());
  }

  /** Returns a sentence such as {@code title "film" is withdrawn}. */
  public String describeState() {
    return "title \"%s\" is %s".formatted(entry.name(), state.name().toLowerCase(Locale.ROOT));
  }

  /** A deletion is final, whatever the clocks were. */
  public boolean isNewerThan(TitleRecord other) {
    boolean isDeleted = state == State.DELETED;
    return isDeleted == (other.state == State.DELETED) ? version > other.version : isDeleted;
  }
}
