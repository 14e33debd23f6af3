# nested-absolute-reference: an absolute reference below a `BaseURL` names other segments

Status: fixed

Found by a model testing titles on origins. A period's absolute `BaseURL` overrode the MPD's, and viewers got the main feature's segments in place of the intro's.

**Cause.** Absolute references were made relative to the MPD's directory, before anything knew their base.

**Fix.** The reader resolves the reference, and its relative form follows from that base. [The design](../player-urls.md) has the details.

**Cost.** An absolute template that representations inherit below base URLs of different depths is refused.

**Test.** `OriginLayoutTest`, and the system tests `origins/absolute_base_url_names_other_files` and `origins/random_layouts`.
