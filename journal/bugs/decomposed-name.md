# decomposed-name: a title with decomposed accents is not found by its typed name

Status: fixed

Files that were named on macOS often keep NFD. Such a title was listed, but could not be watched or withdrawn by the NFC name that a keyboard types.

**Cause.** Names, and playlists' references to files, were compared by code point.

**Fix.** Names stay as they were published. Trackers, account services and `publish` resolve a requested name with `TitleNames`: the exact name if it has a title, else the canonically equivalent one that has. Registrations resolve inside their transaction, so no new pair of equivalent names arises. `copied_titles`, references to files, and a title's paths in the SDK match in the same way.

A pair from an earlier release stays two titles, each under its exact name. A third spelling of such a pair is refused as ambiguous. For a deletion, an exact name wins even if it is deleted already, since a repeated command would otherwise delete the other title.

**Rejected.** Storing NFC needs a migration that cannot keep such a pair, and changes CJK compatibility characters visibly. NFKC would merge names that look different.

**Limit.** `title list` shows both names of such a pair alike; `--json` has their code points.

**Tests.** `UnicodeNameTest` and `EquivalentNamesTest` fail if `resolveName` returns its argument, and `ReferenceTest.referenceFindsACanonicallyEquivalentFile` without the search of the directory.
