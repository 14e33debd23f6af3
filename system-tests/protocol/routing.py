"""The shards of a title."""

from protocol.encoding import UINT64_MASK


def mix_bits(value: int) -> int:
    value = (value + 0x9E3779B97F4A7C15) & UINT64_MASK
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & UINT64_MASK
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & UINT64_MASK
    return value ^ value >> 31


def rank_shards(title_id: int, shard_count: int) -> list[int]:
    """Returns the title's home shard, followed by its fallback shards."""
    return sorted(
        range(shard_count),
        key=lambda shard_id: mix_bits(title_id << 32 | shard_id) >> 2,
        reverse=True,
    )
