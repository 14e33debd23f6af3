import type { Router } from "./router.js";
import type { ShakaPlayer } from "./shaka-types.js";

const PREFERENCE_NAMES = ["preferNativeHls", "preferNativeDash"];

/** Shaka has selected its load mode when it enters one of these states. */
const SELECTED_STATES = ["load", "src-equals", "unload"];

/**
 * With `src=`, the media element loads a URL without any request that Sowatch could see. So the
 * preferences for that mode do not apply to a title. If the browser has no other mode, the instance
 * is bypassed, and its refusal unloads the player.
 */
export function restrictNativePlayback(player: ShakaPlayer, router: Router): void {
  const suspendedNames = new Set<string>();
  let endNativePlayback: (() => void) | undefined;
  const findViewer = () => router.findEntryViewer(player.getAssetUri());
  const setPreferences = (value: boolean) =>
    suspendedNames.forEach((name) => player.configure(`streaming.${name}`, value));

  player.addEventListener("loading", () => {
    if (findViewer()) {
      const streaming = player.getConfiguration().streaming as Record<string, unknown>;
      PREFERENCE_NAMES.forEach((name) => streaming[name] && suspendedNames.add(name));
      setPreferences(false);
    }
  });
  player.addEventListener("onstatechange", (event) => {
    const { state } = event as Event & { state: string };
    if (!SELECTED_STATES.includes(state)) {
      return;
    }
    setPreferences(true);
    suspendedNames.clear();
    endNativePlayback?.();
    endNativePlayback = undefined;
    const viewer = state === "src-equals" && findViewer();
    if (viewer) {
      const unloadIfRefused = () => {
        if (viewer.isRefused) {
          player.unload().catch(() => undefined);
        }
      };
      const removeListener = viewer.recorder.addListener("state", unloadIfRefused);
      endNativePlayback = () => {
        removeListener();
        viewer.setNativePlayback(false);
      };
      viewer.setNativePlayback(true);
      unloadIfRefused();
    }
  });
}
