declare module "hpack.js/lib/hpack/huffman.js" {
  /** The Huffman code of RFC 7541, appendix B, by symbol. */
  export const encode: [bitCount: number, code: number][];
}

declare module "hpack.js/lib/hpack/static-table.js" {
  /** The static table of RFC 7541, appendix A. */
  export const table: { name: string; value: string }[];
}
