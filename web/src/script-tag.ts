import { Sowatch, SowatchError } from "./index.js";

Object.assign(globalThis, { Sowatch, SowatchError });
