"""decimal-duration: `publish` must accept a thumbnail track whose SegmentTemplate@duration has
decimals.

The schema asks for an integer, but such MPDs are common, and dash.js and Shaka Player accept them
for images. With --control, the same duration is an integer with timescale=1000.
"""

from pathlib import Path

from harness.content import write_random_file
from harness.processes import describe_result
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, start_cluster

TIMING = 'duration="12500" timescale="1000"' if IS_CONTROL else 'duration="12.5"'
MPD = f"""<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static"
 mediaPresentationDuration="PT50S"><Period>
<AdaptationSet mimeType="video/mp4"><Representation id="video" bandwidth="80000">
<BaseURL>video.mp4</BaseURL></Representation></AdaptationSet>
<AdaptationSet mimeType="image/jpeg" contentType="image">
<SegmentTemplate media="sprite-$Number$.jpg" {TIMING}/>
<Representation id="sprites" bandwidth="6400" width="800" height="90">
<EssentialProperty schemeIdUri="http://dashif.org/guidelines/thumbnail_tile" value="5x1"/>
</Representation></AdaptationSet>
</Period></MPD>"""
SPRITE_NAMES = [f"sprite-{number}.jpg" for number in range(1, 5)]


def check_thumbnails():
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    write_random_file("film/video.mp4", 500_000)
    sprites = {name: write_random_file(f"film/{name}", 10_000) for name in SPRITE_NAMES}
    Path("film/manifest.mpd").write_text(MPD)
    result = cluster.run_sowatch("publish", "film", check=False)
    if result.returncode != 0:
        return False, describe_result(result)
    cluster.account.wait_for_descriptor("film")
    viewer = cluster.start_viewer("film")
    served_count = sum(viewer.read_file(name)[1] == sprites[name] for name in sprites)
    return served_count == 4, f"{served_count} of 4 sprites are served"


run_test(check_thumbnails, seconds=18)
