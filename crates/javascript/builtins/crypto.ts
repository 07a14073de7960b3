// The global `crypto`. Its `subtle` is loaded on first use.

import { native } from "./crypto/host.ts";
import { loadModule, viewBytes } from "./host.ts";
import { defineTag } from "./web-idl.ts";

declare module "./host.ts" {
  interface LazyModules {
    "crypto/digest-stream": typeof import("./crypto/digest-stream.ts");
    "crypto/subtle": typeof import("./crypto/subtle.ts");
  }
}

const MAX_RANDOM_BYTES = 65_536;

export class Crypto {
  constructor() {
    throw new TypeError("Illegal constructor");
  }

  get subtle(): object {
    return loadModule("crypto/subtle").subtle;
  }

  get DigestStream(): object {
    return loadModule("crypto/digest-stream").DigestStream;
  }

  randomUUID(): string {
    return native.generateUuid();
  }

  getRandomValues<T extends ArrayBufferView>(array: T): T {
    if (!ArrayBuffer.isView(array)) throw new TypeError("getRandomValues() takes a typed array");
    const isBytes = array instanceof Uint8Array;
    if (!isBytes && !/int/i.test(Reflect.get(array, Symbol.toStringTag) as string))
      throw new DOMException("getRandomValues() takes an array of integers", "TypeMismatchError");
    if (array.byteLength > MAX_RANDOM_BYTES) {
      throw new DOMException(
        `getRandomValues() fills at most ${MAX_RANDOM_BYTES} bytes`,
        "QuotaExceededError",
      );
    }
    native.fillRandom(isBytes ? array : viewBytes(array));
    return array;
  }
}

defineTag(Crypto);

export const crypto = Object.create(Crypto.prototype) as Crypto;
