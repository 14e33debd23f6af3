# tree-holders-down: after a zone's loss, some titles cannot be published

Status: fixed

Found by two models, also as tree-needs-majority. With two of five or six trackers down, `publish URL` failed for a fifth to a third of the titles, on every attempt.

**Cause.** A tree needed two of three fixed trackers, which a hash chose without regard to zones or health. So all three could also be in one zone.

**Fix.** The holders are in different zones, and [the next tracker takes the place](../file-copies.md) of one that fails or is late.

**Cost.** The upgrade of a cluster with more than three trackers in zones copies some trees to their new holders.

**Tests.** `FileSenderTest`, `origins/zone_loss_blocks_publish` and `origins/zone_loss_blocks_origin_publishing`.
