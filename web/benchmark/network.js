import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { startProgram } from "../test/support/cluster.js";

/** Every service listens on this namespace's loopback, which the homes reach by routing. */
const ROUTING_SCRIPT = `
  cd /proc/sys/net/ipv4
  echo 1 >ip_forward
  for scope in all default; do
    echo 0 >conf/$scope/rp_filter
    echo 1 >conf/$scope/route_localnet
  done`;

const ISP_ROUTER = "198.18.0.1";

// In each home and direction. A round trip takes 24 ms within an ISP, 60 ms between ISPs, and 30 ms
// to the origin and every service.
const SAME_ISP_DELAY_MS = 6;
const OTHER_DELAY_MS = 15;
const DELAY_LINE = fileURLToPath(new URL("delay_line.py", import.meta.url));

export const formatPrefix = (ispIndex) => `198.19.${ispIndex}.0/24`;

function runScript(script, processId = process.pid) {
  const options = { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] };
  return execFileSync("nsenter", ["-t", `${processId}`, "-n", "sh", "-ec", script], options);
}

/** Returns the id of a process that keeps a network namespace alive as long as this one runs. */
async function createNamespace() {
  const parameters = ["--net", "sh", "-c", "echo ready; read _"];
  const { child } = await startProgram("unshare", parameters, /ready/, { stdio: "pipe" });
  runScript(ROUTING_SCRIPT, child.pid);
  return child.pid;
}

/** A rate limit with a queue of 50 ms. */
function formatShaping(device, megabits) {
  return `
    tc qdisc add dev ${device} root handle 1: htb default 1
    tc class add dev ${device} parent 1: classid 1:1 htb rate ${megabits}mbit quantum 1514 burst 32k cburst 32k
    tc qdisc add dev ${device} parent 1:1 bfifo limit ${megabits * 6_250}`;
}

/** Makes this namespace the ISPs, which count the IP bytes from the origin and between homes. */
export function createIsps(ispCount, originPort) {
  const prefixes = Array.from({ length: ispCount }, (_, index) => formatPrefix(index));
  runScript(`${ROUTING_SCRIPT}
    ip address add ${ISP_ROUTER}/32 dev lo
    nft -f - <<END
      table ip isps {
        counter origin {}
        counter same_isp {}
        counter cross_isp {}
        chain output {
          type filter hook output priority 0
          tcp sport ${originPort} counter name origin
        }
        chain forward {
          type filter hook forward priority 0
          ${prefixes.map((each) => `ip saddr ${each} ip daddr ${each} counter name same_isp accept`).join("\n")}
          counter name cross_isp
        }
      }
END`);
}

/** Returns the bytes of each counter since the previous call. */
export function takeByteCounts() {
  const { nftables } = JSON.parse(runScript("nft --json reset counters table ip isps"));
  const counters = nftables.flatMap((entry) => entry.counter ?? []);
  return Object.fromEntries(counters.map(({ name, bytes }) => [name, bytes]));
}

/** Adds a host behind a Linux NAT router, and returns a process id in the host's namespace. */
export async function createHome(index, { ispIndex, hasDependentMapping, uplink, downlink }) {
  const [router, host] = [await createNamespace(), await createNamespace()];
  const address = `198.19.${ispIndex}.${index + 1}`;
  runScript(`
    ip link add home${index} type veth peer name wan netns ${router}
    ip link set home${index} gso_max_segs 4 up
    ip route add ${address} dev home${index}
    ${formatShaping(`home${index}`, downlink)}`);
  const delays = [formatPrefix(ispIndex), `${SAME_ISP_DELAY_MS}`, `${OTHER_DELAY_MS}`];
  const parameters = ["-t", `${router}`, "-n", "python3", DELAY_LINE, ...delays];
  await startProgram("nsenter", parameters, /ready/, { stdio: "pipe" });
  runScript(
    `ip link set eth0 netns ${host}
    ip address add 192.168.1.1/24 dev lan
    ip address add ${address}/32 dev wan
    ip link set lan up
    ip link set wan up
    ip route add default via ${ISP_ROUTER} dev wan onlink
    ${formatShaping("wan", uplink)}
    nft -f - <<END
      table ip router {
        chain input {
          type filter hook input priority 0
          iifname "wan" ct state new drop
        }
        chain postrouting {
          type nat hook postrouting priority srcnat
          oifname "wan" masquerade ${hasDependentMapping ? "fully-random" : ""}
        }
      }
END`,
    router,
  );
  runScript(
    `ip address add 192.168.1.2/24 dev eth0
    ip link set eth0 up
    ip route add default via 192.168.1.1`,
    host,
  );
  return host;
}
