import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
export const runProgram = promisify(execFile);
const LAUNCHER = join(ROOT, "bin/sowatch");

/** Starts a program, and resolves to it and its output once that matches `readyPattern`. */
export function startProgram(program, parameters, readyPattern, options = {}) {
  const child = spawn(program, parameters, { stdio: ["ignore", "pipe", "pipe"], ...options });
  process.on("exit", () => child.kill());
  return new Promise((resolve, reject) => {
    let output = "";
    const appendOutput = (chunk) => {
      output += chunk;
      if (readyPattern.test(output)) {
        resolve({ child, output });
      }
    };
    child.stdout.on("data", appendOutput);
    child.stderr.on("data", appendOutput);
    child.on("exit", (status) => reject(new Error(`${program} exited with ${status}: ${output}`)));
  });
}

/** Runs `sowatch cluster up` in `directory`. */
export async function startCluster(directory, options) {
  const { child, output } = await startProgram(
    LAUNCHER,
    ["cluster", "up", "--directory", directory, ...options.split(" ")],
    /Ctrl-C/,
  );
  const exports = (await readFile(join(directory, "environment"), "utf8")).matchAll(/(\w+)=(.*)/g);
  const env = { ...process.env };
  for (const [, name, value] of exports) {
    env[name] = value;
  }
  return {
    directory,
    output,
    accountUrl: env.SOWATCH_ACCOUNT,
    pageUrl: /Web player: +(\S+)/.exec(output)[1],
    runCommand: (...parameters) => runProgram(LAUNCHER, parameters, { env }),
    startCommand: (parameters, readyPattern) =>
      startProgram(LAUNCHER, parameters, readyPattern, { env }),

    /** Sends a signal to the cluster's process whose configuration is `name`.yaml. */
    async signalRole(name, signal) {
      const { stdout } = await runProgram("ps", [
        "-ww",
        "-o",
        "pid,args",
        "--ppid",
        `${child.pid}`,
      ]);
      const line = stdout.split("\n").find((each) => each.includes(`/${name}.yaml`));
      process.kill(parseInt(line), signal);
    },

    async stop() {
      child.kill();
      await once(child, "exit");
    },
  };
}

/** Writes an HLS title of constant bitrate, with segments of 4 s. Each `seed` gives other bytes. */
export async function encodeTitle(directory, { seconds, kilobitsPerSecond, seed, options }) {
  await mkdir(directory, { recursive: true });
  const rate = `${kilobitsPerSecond}k`;
  const command =
    `-v error -f lavfi -i testsrc2=size=160x90:rate=5,hue=h=${seed} -f lavfi -i sine -t ${seconds}` +
    ` -c:v libx264 -preset ultrafast -g 20 -b:v ${rate} -minrate ${rate} -maxrate ${rate}` +
    ` -bufsize ${kilobitsPerSecond / 4}k -x264-params nal-hrd=cbr -c:a aac -b:a 32k -ar 16000` +
    ` -f hls -hls_time 4 -hls_playlist_type vod`;
  const parameters = [...command.split(" "), ...(options ?? ["-an", "index.m3u8"])];
  await runProgram("ffmpeg", parameters, { cwd: directory });
}
