"""This area's cluster, titles and readers."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from harness.content import write_random_file

BLOCK_BYTES = 16_384


def start_cluster(server_count=1, **options):
    cluster = Cluster(shard_count=1, **options)
    cluster.start_trackers(1)
    cluster.start_followers(server_count, {"drain_seconds": 1})
    return cluster


def publish_file(cluster, name, byte_count, piece_bytes):
    """Returns the title's files by path."""
    options = ["--piece-bytes", piece_bytes, "--bitrate", 2]
    return {name: cluster.publish_title(name, byte_count, *options)}


def publish_hls(cluster, name, segment_sizes, piece_bytes):
    """Publishes two renditions, some of whose segments end with zeros. Returns files by path."""
    directory = Path("titles", name)
    master = "#EXTM3U\n"
    for rendition in ("low", "high"):
        playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
        for index, byte_count in enumerate(segment_sizes):
            path = directory / rendition / f"{index}.ts"
            content = write_random_file(path, byte_count)
            if index % 5 == 4 or index == len(segment_sizes) - 1:
                path.write_bytes(content[: byte_count // 3].ljust(byte_count, b"\0"))
            playlist += f"#EXTINF:2,\n{index}.ts\n"
        (directory / rendition / "index.m3u8").write_text(playlist + "#EXT-X-ENDLIST\n")
        master += f"#EXT-X-STREAM-INF:BANDWIDTH=500000\n{rendition}/index.m3u8\n"
    (directory / "master.m3u8").write_text(master)
    cluster.run_sowatch("publish", directory, "--name", name, "--piece-bytes", piece_bytes)
    paths = sorted(path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def compare_files(viewer, files):
    """Reads each file whole. Returns a description of each wrong response."""
    responses = ((path, *viewer.read_file(path)) for path in files)
    return [
        f"{viewer.name} {path}: status {status}, {len(body)} bytes: {body[:80]!r}"
        for path, status, body in responses
        if (status, body) != (200, files[path])
    ]


def compare_random_ranges(viewer, files, piece_bytes, reader_count=4, read_count=25):
    """Reads ranges concurrently, many at block boundaries. Returns the wrong responses."""
    paths = [path for path in files if files[path]]

    def read_ranges(seed):
        generator = random.Random(seed)
        for _ in range(read_count):
            path = generator.choice(paths)
            content = files[path]
            offset = generator.randrange(len(content))
            boundaries = [offset - offset % piece_bytes % BLOCK_BYTES, len(content), offset]
            offset = generator.choice(boundaries) + generator.randint(-1, 1)
            offset = max(0, min(offset, len(content) - 1))
            byte_count = generator.choice([1, 2, BLOCK_BYTES, BLOCK_BYTES + 1, 100_000])
            status, body = viewer.read_range(offset, byte_count, path)
            if (status, body) != (206, content[offset:][:byte_count]):
                return f"{viewer.name} {path} {offset}+{byte_count}: {status} {body[:80]!r}"
        return None

    with ThreadPoolExecutor(reader_count) as executor:
        return [error for error in executor.map(read_ranges, range(reader_count)) if error]


def get_tree_path(cluster, descriptor):
    return cluster.servers[1].content_directory / f".{descriptor['manifest_digest']}.tree"
