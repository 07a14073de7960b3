// The globals that are loaded when they are first read.

/** Lists modules, by their path under `builtins/` without `.ts`, and their exports that are globals. */
export function listLazyGlobals(): [moduleName: string, names: string[]][] {
  return [
    ["clone", ["structuredClone"]],
    ["console", ["console"]],
    ["crypto", ["crypto", "Crypto"]],
    ["crypto/subtle", ["CryptoKey", "SubtleCrypto"]],
    ["encoding", ["TextDecoder", "TextEncoder"]],
    ["events", ["AbortController", "AbortSignal", "EventTarget", "reportError"]],
    ["events", ["CloseEvent", "CustomEvent", "ErrorEvent", "Event", "MessageEvent"]],
    ["fetch", ["fetch"]],
    ["headers", ["Headers"]],
    ["http", ["Request", "Response"]],
    ["intl", ["Intl"]],
    ["node/internal/buffer", ["Buffer"]],
    ["node/internal/globals", ["process"]],
    ["node/timers", ["clearImmediate", "setImmediate"]],
    ["timers", ["clearInterval", "clearTimeout", "scheduler", "setInterval", "setTimeout"]],
    ["url", ["URL", "URLSearchParams"]],
    ["web/blob", ["Blob", "File"]],
    ["web/byte-transforms", ["FixedLengthStream", "IdentityTransformStream"]],
    ["web/compression", ["CompressionStream", "DecompressionStream"]],
    ["web/form-data", ["FormData"]],
    ["web/message-channel", ["MessageChannel", "MessagePort"]],
    ["web/navigator", ["navigator"]],
    ["web/performance", ["performance"]],
    ["web/streams", ["ByteLengthQueuingStrategy", "CountQueuingStrategy", "ReadableByteStreamController"]],
    ["web/streams", ["ReadableStream", "ReadableStreamBYOBReader", "ReadableStreamBYOBRequest"]],
    ["web/streams", ["ReadableStreamDefaultController", "ReadableStreamDefaultReader"]],
    ["web/streams", ["TransformStream", "TransformStreamDefaultController", "WritableStream"]],
    ["web/streams", ["WritableStreamDefaultController", "WritableStreamDefaultWriter"]],
    ["web/text-streams", ["TextDecoderStream", "TextEncoderStream"]],
    ["web/url-pattern", ["URLPattern"]],
    ["web-socket", ["WebSocket", "WebSocketPair", "WebSocketRequestResponsePair"]],
  ];
}
