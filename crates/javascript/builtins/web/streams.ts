// The Streams Standard, on the package web-streams-polyfill, with workerd's extensions.

import "./stream-extensions.ts";

import * as streams from "../vendor/web-streams-polyfill.js";
import { markPlatformObject } from "../web-idl.ts";

export * from "../vendor/web-streams-polyfill.js";

for (const { prototype } of Object.values(streams)) markPlatformObject(prototype);

// The package omits this tag.
Object.defineProperty(Object.getPrototypeOf(new streams.ReadableStream().values()), Symbol.toStringTag, {
  configurable: true,
  value: "ReadableStream AsyncIterator",
});

/** The lengths of the streams that have a fixed one. */
export const streamLengths = new WeakMap<streams.ReadableStream, number>();

const { tee: teeStream } = streams.ReadableStream.prototype;
Object.assign(streams.ReadableStream.prototype, {
  tee(this: streams.ReadableStream): streams.ReadableStream[] {
    const branches = teeStream.call(this);
    const length = isDisturbed(this) ? undefined : streamLengths.get(this);
    if (length !== undefined) for (const branch of branches) streamLengths.set(branch, length);
    return branches;
  },
});

/** Whether the stream has been read or cancelled. The package has no public accessor for this. */
export function isDisturbed(stream: streams.ReadableStream): boolean {
  return Reflect.get(stream, "_disturbed") as boolean;
}
