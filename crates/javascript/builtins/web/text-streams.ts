// `TextEncoderStream` and `TextDecoderStream`.

import { encodeText } from "../body-host.ts";
import { TextDecoder } from "../encoding.ts";
import { viewBytes } from "../host.ts";
import { convertToOptions, defineTag } from "../web-idl.ts";
import { TransformStream } from "./streams.ts";

export class TextEncoderStream extends TransformStream<unknown, Uint8Array> {
  constructor() {
    // The first half of a surrogate pair waits for the next chunk.
    let pendingText = "";
    super({
      transform(chunk, controller) {
        let text = `${pendingText}${chunk}`;
        pendingText = (text.charCodeAt(text.length - 1) & 0xfc00) === 0xd800 ? text.slice(-1) : "";
        if (pendingText) text = text.slice(0, -1);
        if (text) controller.enqueue(encodeText(text.toWellFormed()));
      },
      flush(controller) {
        if (pendingText) controller.enqueue(encodeText("\ufffd"));
      },
    });
  }

  get encoding(): string {
    return "utf-8";
  }
}

export class TextDecoderStream extends TransformStream<unknown, string> {
  readonly #decoder: TextDecoder;

  constructor(label?: string, options?: TextDecoderOptions) {
    // On workerd, `fatal` defaults to true if there are options.
    const { fatal = options !== undefined, ignoreBOM } = convertToOptions(options);
    const decoder = new TextDecoder(label, { fatal, ignoreBOM });
    super({
      transform(chunk, controller) {
        const text = decoder.decode(viewBytes(chunk), { stream: true });
        if (text) controller.enqueue(text);
      },
      flush(controller) {
        const text = decoder.decode();
        if (text) controller.enqueue(text);
      },
    });
    this.#decoder = decoder;
  }

  get encoding(): string {
    return this.#decoder.encoding;
  }

  get fatal(): boolean {
    return this.#decoder.fatal;
  }

  get ignoreBOM(): boolean {
    return this.#decoder.ignoreBOM;
  }
}

defineTag(TextEncoderStream);
defineTag(TextDecoderStream);
