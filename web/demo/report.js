// Reports to `sowatch demo --web` what a viewer has played.
const REPORT_INTERVAL_MS = 250;

/** Makes this page a corrupt peer, by changing the last byte of every chunk that it uploads. */
function corruptUploads() {
  const { send } = RTCDataChannel.prototype;
  RTCDataChannel.prototype.send = function (message) {
    if (typeof message !== "string") {
      message[message.length - 1] ^= 1;
    }
    send.call(this, message);
  };
}

async function computeDigest(bytes) {
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function startReports(parameters, sowatch, hls, video) {
  const report = { gateway_url: "", stall_count: 0, segment_digests: {}, errors: [] };
  if (parameters.has("corrupt")) {
    corruptUploads();
  }
  sowatch.on("gateway", ({ url, isConnected }) => (report.gateway_url = isConnected ? url : ""));
  hls.on(Hls.Events.ERROR, (_, { fatal, details }) => fatal && report.errors.push(details));
  addEventListener("error", ({ message }) => report.errors.push(message));
  addEventListener("unhandledrejection", ({ reason }) => report.errors.push(String(reason)));
  video.addEventListener("waiting", () => (report.stall_count += Number(video.currentTime > 0.5)));

  // hls.js gives a segment's buffer to its worker, so the loader's result is hashed before that.
  hls.config.fLoader = class extends hls.config.loader {
    load(context, policy, callbacks) {
      const onSuccess = (response, ...rest) => {
        const name = context.url.split("/").pop();
        computeDigest(response.data).then((digest) => (report.segment_digests[name] = digest));
        callbacks.onSuccess(response, ...rest);
      };
      super.load(context, policy, { ...callbacks, onSuccess });
    }
  };

  setInterval(() => {
    const statistics = sowatch.getStatistics();
    const body = JSON.stringify({
      ...report,
      played_seconds: video.currentTime,
      has_ended: video.ended,
      peer_bytes: statistics.peerBytes,
      server_bytes: statistics.serverBytes,
      piece_count: statistics.pieceCount,
      late_piece_count: statistics.latePieceCount,
      rejected_transfer_count: statistics.rejectedTransferCount,
    });
    fetch(`reports/${parameters.get("viewer")}`, { method: "POST", body }).catch(() => {});
  }, REPORT_INTERVAL_MS);
}
