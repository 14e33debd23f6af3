"""field-6: a file that an MPD names must be published, and a URL that leaves the directory must be
an error.

The references are in descriptors: a DVB subtitle font, a chained MPD and a fallback MPD. With
--control they are BaseURL elements.
"""

from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

MPD_TEMPLATE = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011"
 xmlns:dvb="urn:dvb:dash:dash-extensions:2014-1"
 type="static" mediaPresentationDuration="PT2S"><Period><AdaptationSet>{adaptation_set_child}
<Representation id="video" bandwidth="400000"><BaseURL>video.mp4</BaseURL></Representation>
</AdaptationSet></Period>{mpd_child}</MPD>"""
FONT_DESCRIPTOR = (
    '<EssentialProperty schemeIdUri="urn:dvb:dash:fontdownload:2014" value="1" dvb:url="{}"'
    ' dvb:fontFamily="Subtitles" dvb:mimeType="application/font-woff"/>'
)
MPD_DESCRIPTOR = '<SupplementalProperty schemeIdUri="urn:mpeg:dash:{}:2016" value="{}"/>'
CONTROL_ELEMENT = '<Representation id="other" bandwidth="1"><BaseURL>{}</BaseURL></Representation>'


def write_package(name, kind, reference):
    children = {"adaptation_set_child": "", "mpd_child": ""}
    if IS_CONTROL or kind == "font":
        children["adaptation_set_child"] = (
            CONTROL_ELEMENT if IS_CONTROL else FONT_DESCRIPTOR
        ).format(reference)
    else:
        children["mpd_child"] = MPD_DESCRIPTOR.format(kind, reference)
    write_random_file(f"{name}/video.mp4", 100_000)
    Path(name, "manifest.mpd").write_text(MPD_TEMPLATE.format(**children))


def check_references():
    cluster = start_cluster()
    accepted_count = 0
    for kind in ("font", "mpd-chaining", "fallback"):
        write_package(kind, kind, "https://other.invalid/resource")
        result = cluster.run_sowatch("publish", kind, check=False)
        accepted_count += result.returncode == 0

    write_package("local-font", "font", "subtitles.woff")
    font = write_random_file("local-font/subtitles.woff", 20_000)
    font_status = "refused by publish"
    is_font_lost = False
    if cluster.run_sowatch("publish", "local-font", check=False).returncode == 0:
        cluster.account.wait_for_descriptor("local-font")
        font_status, body = cluster.start_viewer("local-font").read_file("subtitles.woff", 30)
        is_font_lost = body != font
    return (
        accepted_count == 0 and not is_font_lost,
        f"{accepted_count} of 3 outside URLs were accepted; the local font: {font_status}",
    )


run_test(check_references, seconds=25)
