// `CryptoKey`.

import { defineTag } from "../web-idl.ts";
import type { KeyMaterial } from "./key-material.ts";

export interface KeyAlgorithm {
  name: string;
  hash?: { name: string };
  length?: number;
  modulusLength?: number;
  namedCurve?: string;
  publicExponent?: Uint8Array;
}

export interface KeyState {
  material: KeyMaterial;
  algorithm: KeyAlgorithm;
  isExtractable: boolean;
  usages: string[];
}

let pendingState: KeyState | undefined;

/** Throws unless `key` is a `CryptoKey`. */
export let getKeyState: (key: unknown) => KeyState;

export class CryptoKey {
  readonly #state: KeyState;

  static {
    getKeyState = (key): KeyState => {
      if (typeof key === "object" && key !== null && #state in key) return key.#state;
      throw new TypeError("expected a CryptoKey");
    };
  }

  /** The properties are copies, so changing one changes no check. */
  constructor() {
    if (pendingState === undefined) throw new TypeError("Illegal constructor");
    this.#state = pendingState;
    pendingState = undefined;
    const { material, algorithm, isExtractable, usages } = this.#state;
    const copy = algorithm.hash ? { ...algorithm, hash: { ...algorithm.hash } } : { ...algorithm };
    Object.defineProperties(this, {
      type: { value: material.type, enumerable: true },
      extractable: { value: isExtractable, enumerable: true },
      algorithm: { value: copy, enumerable: true },
      usages: { value: [...usages], enumerable: true },
    });
  }
}

defineTag(CryptoKey);

export function createCryptoKey(state: KeyState): CryptoKey {
  pendingState = state;
  return new CryptoKey();
}
