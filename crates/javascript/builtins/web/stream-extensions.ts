// Where workerd's streams depart from the Streams Standard. The package has no hooks, so this uses its private fields.

import {
  ReadableByteStreamController,
  ReadableStream,
  ReadableStreamBYOBReader,
  type ReadableStreamBYOBReaderReadOptions,
} from "../vendor/web-streams-polyfill.js";

interface ControllerState {
  _cancelAlgorithm: ((reason: unknown) => Promise<void>) | undefined;
  _closeRequested: boolean;
  _queueTotalSize: number;
}

function getControllerState(stream: ReadableStream): ControllerState {
  return Reflect.get(stream, "_readableStreamController") as ControllerState;
}

const { read: readIntoView } = ReadableStreamBYOBReader.prototype;

Object.assign(ReadableStreamBYOBReader.prototype, {
  /** The stream's last bytes have `done: false`, even if they are fewer than `min`. */
  read(
    this: ReadableStreamBYOBReader,
    view: Uint8Array,
    options?: ReadableStreamBYOBReaderReadOptions,
  ): Promise<unknown> {
    let min = options?.min;
    if (min === undefined) return readIntoView.call(this, view, options);
    const stream = Reflect.get(this, "_ownerReadableStream") as ReadableStream | undefined;
    const controller = stream && getControllerState(stream);
    const elementBytes = view?.BYTES_PER_ELEMENT ?? 1;
    if (controller?._closeRequested && min * elementBytes <= view?.byteLength)
      min = Math.min(min, Math.ceil(controller._queueTotalSize / elementBytes) || 1);
    return readIntoView
      .call(this, view, { min })
      .then((result) => (result.value?.byteLength ? { value: result.value, done: false } : result));
  },
});

Object.defineProperty(ReadableStreamBYOBReader.prototype, "readAtLeast", {
  configurable: true,
  writable: true,
  value(this: ReadableStreamBYOBReader, min: number, view: Uint8Array): Promise<unknown> {
    return this.read(view, { min });
  },
});

const { close: closeController } = ReadableByteStreamController.prototype;

Object.assign(ReadableByteStreamController.prototype, {
  /** Also answers a pending read into a reader's own buffer, unless the source does so at once. */
  close(this: ReadableByteStreamController): void {
    closeController.call(this);
    const request = this.byobRequest;
    if (request) queueMicrotask(() => request.view?.byteLength && request.respond(0));
  },
});

const { tee: teeStream } = ReadableStream.prototype;

Object.assign(ReadableStream.prototype, {
  /** The first branch's cancellation completes at once. That of the second cancels the source, with its own reason. */
  tee(this: ReadableStream): ReadableStream[] {
    const branches = teeStream.call(this);
    const source = getControllerState(this);
    let hasCancelledBranch = false;
    for (const controller of branches.map(getControllerState)) {
      const cancelBranch = controller._cancelAlgorithm as (reason: unknown) => Promise<void>;
      controller._cancelAlgorithm = async (reason) => {
        if (hasCancelledBranch) {
          source._cancelAlgorithm &&= source._cancelAlgorithm.bind(undefined, reason);
          return cancelBranch(reason);
        }
        hasCancelledBranch = true;
        // Both branches share this promise, so the second one reports its failure.
        cancelBranch(reason).catch(() => undefined);
      };
    }
    return branches;
  },
});
