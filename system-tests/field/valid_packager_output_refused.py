"""field-5: `publish` must accept complete, self-contained HLS output that is valid by RFC 8216 and
its successor draft.

Each case changes one line of a minimal package. With --control the package is unchanged in every
case.
"""

from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from topology import start_tracker

MASTER_PLAYLIST = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\nvideo.m3u8\n"
MEDIA_PLAYLIST = (
    "#EXTM3U\n#EXT-X-VERSION:8\n#EXT-X-TARGETDURATION:2\n"
    "#EXTINF:2.0,\nsegment0.ts\n#EXT-X-ENDLIST\n"
)
REPLACEMENTS_BY_CASE = {
    "blank-line-before-variant-uri": ("400000\n", "400000\n\n"),
    "comment-before-variant-uri": ("400000\n", "400000\n# 360p\n"),
    "date-without-time-zone": (
        "#EXTINF",
        "#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000\n#EXTINF",
    ),
    "defined-variable": (
        "#EXTINF:2.0,\nsegment",
        '#EXT-X-DEFINE:NAME="prefix",VALUE="segment"\n#EXTINF:2.0,\n{$prefix}',
    ),
}


def check_packages():
    cluster = start_tracker()
    refused_count = 0
    for case_name, replacement in REPLACEMENTS_BY_CASE.items():
        write_random_file(f"{case_name}/segment0.ts", 100_000)
        for file_name, text in (("master.m3u8", MASTER_PLAYLIST), ("video.m3u8", MEDIA_PLAYLIST)):
            Path(case_name, file_name).write_text(
                text if IS_CONTROL else text.replace(*replacement)
            )
        result = cluster.run_sowatch("publish", case_name, check=False)
        refused_count += result.returncode != 0
    return (
        refused_count == 0,
        f"{refused_count} of {len(REPLACEMENTS_BY_CASE)} valid packages were refused",
    )


run_test(check_packages, seconds=15)
