// `navigator`. Packages choose their code for Workers by its `userAgent`.

export const navigator = Object.freeze({
  hardwareConcurrency: 1,
  language: "en",
  languages: Object.freeze(["en"]),
  platform: "",
  userAgent: "Cloudflare-Workers",
  [Symbol.toStringTag]: "Navigator",
});
