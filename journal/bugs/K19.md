# K19: viewers without a lease ban a peer

Status: open

Found by an earlier review. Unproven reports count. No fix was tried. Test: `ShardAnswerTest`.
