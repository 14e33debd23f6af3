"""origins-5: `publish` either refuses a title whose playlists have queries, or viewers get the
bytes that a player gets from the origin. A query that selects nothing must be accepted.
"""

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.http_client import send_request
from harness.script import run_test
from hosts import ROOT, Nginx

# The parameter `language` selects the file NAME.LANGUAGE, which has the length of NAME.
DIRECTIVES = "location / { try_files $uri.$arg_language $uri =404; }"
MPD = """<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT8S">
<Period><AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="400000">%s
</Representation></AdaptationSet></Period></MPD>"""
MASTER = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=400000\n%s\n"


def format_media(*lines, tag=""):
    segments = "".join(f"#EXTINF:4,\n{line}\n" for line in lines)
    return f"#EXTM3U\n#EXT-X-TARGETDURATION:4\n{tag}\n{segments}#EXT-X-ENDLIST\n"


def format_template(attributes, base=""):
    return MPD % f'{base}<SegmentTemplate duration="4" {attributes}/>'


def list_cases(query, url):
    """Returns the playlists by file name, and the reference to compare, for each title."""
    xml_query = query.replace("&", "&amp;")
    template = 'media="$Number$.ts%s" initialization="init.mp4%s"'
    return {
        "segment": ({"i.m3u8": format_media("1.ts", f"2.ts?{query}")}, "2.ts"),
        "absolute": ({"i.m3u8": format_media("1.ts", f"{url}/2.ts?{query}#t=1")}, "2.ts"),
        "map": (
            {"i.m3u8": format_media("1.ts", tag=f'#EXT-X-MAP:URI="init.mp4?{query}"')},
            "init.mp4",
        ),
        "key": (
            {"i.m3u8": format_media("1.ts", tag=f'#EXT-X-KEY:METHOD=AES-128,URI="k.key?{query}"')},
            "k.key",
        ),
        "playlist": (
            {
                "i.m3u8": MASTER % f"v.m3u8?{query}",
                "v.m3u8": format_media("1.ts"),
                "v.m3u8.de": format_media("2.ts"),
            },
            "v.m3u8",
        ),
        "template": ({"i.mpd": format_template(template % (f"?{xml_query}", ""))}, "2.ts"),
        "initialization": (
            {"i.mpd": format_template(template % ("", f"?{xml_query}"))},
            "init.mp4",
        ),
        "base": ({"i.mpd": MPD % f"<BaseURL>2.ts?{xml_query}</BaseURL>"}, "2.ts"),
    }


def check_titles():
    origin = Nginx("127.0.30.1", DIRECTIVES)
    cluster = Cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_account_service()
    problems, refused_names = [], []
    for kind, query in (("inert", "v=7&cdn=a"), ("selecting", "v=7&language=de")):
        for case in list_cases(query, ""):
            name = f"{kind}-{case}"
            url = f"{origin.url}/{name}"
            playlists, path = list_cases(query, url)[case]
            for file_name, size in (
                ("1.ts", 200_000),
                ("2.ts", 200_000),
                ("init.mp4", 900),
                ("k.key", 16),
            ):
                for suffix in ("", ".de"):
                    write_random_file(
                        ROOT / name / f"{file_name}{suffix}", size, file_name + suffix
                    )
            for file_name, text in playlists.items():
                (ROOT / name / file_name).write_text(text)
            entry_url = f"{url}/{next(iter(playlists))}"
            result = cluster.run_sowatch("publish", entry_url, "--name", name, check=False)
            if result.returncode:
                refused_names.append(name)
                if kind == "inert":
                    problems.append(f"{name} is refused: {result.stderr}")
            elif (
                cluster.read_title(name, f"{path}?{query}")
                != send_request(f"{url}/{path}?{query}")[1]
            ):
                problems.append(f"{name} plays other bytes of {path}")
    return not problems, f"refused: {refused_names}; problems: {problems}"


run_test(check_titles, seconds=80, cores=0.5)
