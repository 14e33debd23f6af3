# discarded-as-media: a damaged `.discarded` file is published as video

Status: fixed

Found by a model testing the operator's tools. With its first bytes damaged, the whole title file was published, header included.

**Cause.** `TitleFileSource` knew the other two suffixes of unused title files, but not this one.

**Fix.** It knows all three, so the file is refused as damaged.

**Tests.** `divergence/damaged_discarded_file_is_published` and `PublisherTest.damagedDiscardedFileIsNotTakenForMedia`.
