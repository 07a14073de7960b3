// `produce…` runs on one platform, and `consume…` checks its randomized output on another.

import type { webcrypto } from "node:crypto";

import { createBytes, type Observations, observe, observeAll } from "./observation.ts";

type Key = webcrypto.CryptoKey;
type Algorithm = { name: string } & Record<string, unknown>;

/** Bad arguments are passed on purpose. */
const subtle = crypto.subtle as unknown as Record<
  string,
  <T = ArrayBuffer>(...parameters: unknown[]) => Promise<T>
>;

const MESSAGE = createBytes(100);
const HASHES = ["SHA-1", "SHA-256", "SHA-384", "SHA-512"];
const RSA = { modulusLength: 1024, publicExponent: Uint8Array.of(1, 0, 1) };
const CURVES = ["P-256", "P-384", "P-521"];

/** Each has the parameters of both its key and its operations. */
const PAIR_ALGORITHMS: Algorithm[] = [
  ...HASHES.map((hash) => ({ name: "RSASSA-PKCS1-v1_5", hash, ...RSA })),
  ...[0, 20, 32].map((saltLength) => ({ name: "RSA-PSS", hash: "SHA-256", saltLength, ...RSA })),
  { name: "RSA-OAEP", hash: "SHA-1", ...RSA },
  { name: "RSA-OAEP", hash: "SHA-256", label: MESSAGE, ...RSA, modulusLength: 2048 },
  ...CURVES.flatMap((namedCurve) =>
    ["SHA-256", "SHA-512"].map((hash) => ({ name: "ECDSA", namedCurve, hash })),
  ),
  ...CURVES.map((namedCurve) => ({ name: "ECDH", namedCurve })),
  { name: "Ed25519" },
  { name: "X25519" },
];

interface Product {
  spki: string;
  pkcs8: string;
  publicJwk: object;
  privateJwk: object;
  /** A signature, a ciphertext or a shared secret. */
  output: string;
}

const formatHex = (bytes: ArrayBuffer): string => Buffer.from(bytes).toString("hex");
const parseHex = (text: string): Uint8Array => Buffer.from(text, "hex");

function listUsages({ name }: Algorithm): [publicUsages: string[], privateUsages: string[]] {
  if (name === "RSA-OAEP") return [["encrypt"], ["decrypt"]];
  return name === "ECDH" || name === "X25519" ? [[], ["deriveBits"]] : [["verify"], ["sign"]];
}

function describeKey(key: Key): unknown {
  const { publicExponent, ...algorithm } = key.algorithm as { publicExponent?: Uint8Array };
  return [
    key.type,
    key.extractable,
    algorithm,
    [...(publicExponent ?? [])],
    [...key.usages].sort(),
    String(key),
  ];
}

function generatePair(algorithm: Algorithm): Promise<webcrypto.CryptoKeyPair> {
  return subtle.generateKey(algorithm, true, listUsages(algorithm).flat());
}

export function producePairs(): Promise<Product[]> {
  return Promise.all(
    PAIR_ALGORITHMS.map(async (algorithm) => {
      const { publicKey, privateKey } = await generatePair(algorithm);
      const output = {
        sign: () => subtle.sign(algorithm, privateKey, MESSAGE),
        decrypt: () => subtle.encrypt(algorithm, publicKey, MESSAGE.subarray(0, 50)),
        deriveBits: () => subtle.deriveBits({ ...algorithm, public: publicKey }, privateKey, 256),
      }[privateKey.usages[0] as "sign"]();
      return {
        spki: formatHex(await subtle.exportKey("spki", publicKey)),
        pkcs8: formatHex(await subtle.exportKey("pkcs8", privateKey)),
        publicJwk: await subtle.exportKey<object>("jwk", publicKey),
        privateJwk: await subtle.exportKey<object>("jwk", privateKey),
        output: formatHex(await output),
      };
    }),
  );
}

export async function consumePairs(products: Product[]): Promise<Observations> {
  const results: Observations = {};
  for (const [index, algorithm] of PAIR_ALGORITHMS.entries()) {
    const { spki, pkcs8, publicJwk, privateJwk, output } = products[index];
    const [publicUsages, privateUsages] = listUsages(algorithm);
    const sources = [
      ["spki", parseHex(spki), "pkcs8", parseHex(pkcs8)],
      ["jwk", publicJwk, "jwk", privateJwk],
    ];
    for (const [publicFormat, publicData, privateFormat, privateData] of sources) {
      const publicKey = await subtle.importKey<Key>(publicFormat, publicData, algorithm, true, publicUsages);
      const privateKey = await subtle.importKey<Key>(
        privateFormat,
        privateData,
        algorithm,
        true,
        privateUsages,
      );
      const [bytes, damagedBytes] = [
        parseHex(output),
        parseHex(output).map((byte, at) => byte ^ Number(at === 9)),
      ];
      const use = (input: Uint8Array): Promise<unknown> => {
        if (privateUsages[0] === "sign") return subtle.verify(algorithm, publicKey, input, MESSAGE);
        if (privateUsages[0] === "decrypt") return subtle.decrypt(algorithm, privateKey, input);
        const secret = subtle.deriveBits({ ...algorithm, public: publicKey }, privateKey, 256);
        return secret.then((bits) => Buffer.from(bits).equals(input));
      };
      const exportJwk = async (key: Key): Promise<object> => ({
        ...(await subtle.exportKey<object>("jwk", key)),
        ...(algorithm.name === "Ed25519" && { alg: null }),
      });
      const observations = await observeAll({
        keys: () => [describeKey(publicKey), describeKey(privateKey)],
        valid: () => use(bytes),
        damaged: () => use(damagedBytes),
        short: () => use(bytes.subarray(0, -1)),
        spki: () => subtle.exportKey("spki", publicKey),
        pkcs8: () => subtle.exportKey("pkcs8", privateKey),
        jwk: () => Promise.all([publicKey, privateKey].map(exportJwk)),
        async raw() {
          if (algorithm.name.startsWith("RSA")) return null;
          const raw = await subtle.exportKey("raw", publicKey);
          return [
            raw,
            await subtle.exportKey("spki", await subtle.importKey("raw", raw, algorithm, true, publicUsages)),
          ];
        },
      });
      for (const [name, value] of Object.entries(observations))
        results[`${index} ${algorithm.name} ${publicFormat} ${name}`] = value;
    }
  }
  return results;
}

function importSecret(algorithm: unknown, length: number, ...usages: string[]): Promise<Key> {
  return subtle.importKey("raw", createBytes(length, 2), algorithm, !usages[0]?.startsWith("derive"), usages);
}

export async function observeSecretKeys(): Promise<Observations> {
  const actions: Record<string, () => unknown> = {};
  const ciphers: Algorithm[] = [
    { name: "AES-CBC", iv: createBytes(16) },
    ...[128, 64, 12].map((length) => ({ name: "AES-CTR", counter: new Uint8Array(16).fill(255), length })),
    ...[12, 16, 100].map((length) => ({ name: "AES-GCM", iv: createBytes(length), additionalData: MESSAGE })),
    ...[32, 96].map((tagLength) => ({ name: "AES-GCM", iv: createBytes(12), tagLength })),
  ];
  for (const keyLength of [16, 24, 32]) {
    for (const [index, algorithm] of ciphers.entries())
      for (const length of algorithm.length === 12 ? [100] : [0, 16, 100, 70_000])
        actions[`${algorithm.name} ${index} ${keyLength} ${length}`] = async () => {
          const key = await importSecret(algorithm.name, keyLength, "encrypt", "decrypt");
          const ciphertext = await subtle.encrypt(algorithm, key, new Uint8Array(length).fill(7));
          const plaintext = await subtle.decrypt(algorithm, key, ciphertext);
          const digests = await Promise.all(
            [ciphertext, plaintext].map((bytes) => subtle.digest("SHA-1", bytes)),
          );
          return [digests, describeKey(key), await subtle.exportKey("jwk", key)];
        };
    actions[`AES-KW ${keyLength}`] = async () => {
      const wrappingKey = await importSecret("AES-KW", keyLength, "wrapKey", "unwrapKey");
      const wrapped = await subtle.wrapKey(
        "raw",
        await importSecret("AES-GCM", 32, "encrypt"),
        wrappingKey,
        "AES-KW",
      );
      return [
        wrapped,
        await subtle.exportKey(
          "jwk",
          await subtle.unwrapKey("raw", wrapped, wrappingKey, "AES-KW", "AES-CBC", true, ["decrypt"]),
        ),
      ];
    };
  }
  actions["wrapped JWK"] = async () => {
    const [wrappingKey, hmac] = [
      await importSecret("AES-GCM", 16, "wrapKey", "unwrapKey"),
      { name: "HMAC", hash: "SHA-256" },
    ];
    const wrapped = await subtle.wrapKey("jwk", await importSecret(hmac, 9, "sign"), wrappingKey, ciphers[4]);
    return subtle.exportKey(
      "raw",
      await subtle.unwrapKey("jwk", wrapped, wrappingKey, ciphers[4], hmac, true, ["sign"]),
    );
  };
  for (const hash of HASHES) {
    const hmac = { name: "hmac", hash: { name: hash.toLowerCase() } };
    actions[hash] = () => subtle.digest(hash, new DataView(MESSAGE.buffer, 3, 50));
    actions[`HMAC ${hash}`] = async () => {
      const key = await importSecret(hmac, 200, "sign", "verify");
      const signature = await subtle.sign("HMAC", key, MESSAGE);
      const verdicts = [signature, signature.slice(1)].map((bytes) =>
        subtle.verify("HMAC", key, bytes, MESSAGE),
      );
      const generatedKey = await subtle.generateKey<Key>(hmac, false, ["sign"]);
      return [
        signature,
        await Promise.all(verdicts),
        await subtle.exportKey("jwk", key),
        describeKey(generatedKey),
      ];
    };
    for (const name of ["PBKDF2", "HKDF"])
      actions[`${name} ${hash}`] = async () => {
        const key = await importSecret(name, 10, "deriveBits", "deriveKey");
        const algorithm = { name, hash, salt: MESSAGE, info: MESSAGE.subarray(5), iterations: 1000 };
        const derivedKeys = [hmac, { name: "AES-GCM", length: 192 }].map(async (target) =>
          subtle.exportKey(
            "raw",
            await subtle.deriveKey(algorithm, key, target, true, [target === hmac ? "sign" : "encrypt"]),
          ),
        );
        return [
          await subtle.deriveBits(algorithm, key, 1000),
          await Promise.all(derivedKeys),
          describeKey(key),
        ];
      };
  }
  return observeAll(actions);
}

export function observeDigestStream(): Promise<Observations> {
  const digest = async (...chunks: unknown[]): Promise<unknown> => {
    const stream = Reflect.construct(Reflect.get(crypto, "DigestStream"), ["SHA-256"]) as WritableStream &
      Record<string, unknown>;
    const writer = stream.getWriter();
    for (const chunk of chunks) await writer.write(chunk);
    await writer.close();
    return [await stream.digest, stream.bytesWritten];
  };
  return observeAll({
    empty: digest,
    chunks: () => digest(MESSAGE, "é", MESSAGE.buffer),
    number: () => digest(1),
  });
}

export async function observeRefusals(): Promise<Observations> {
  const [ecdsa, ecdh] = ["ECDSA", "ECDH"].map((name) => ({ name, namedCurve: "P-256", hash: "SHA-256" }));
  const gcm = { name: "AES-GCM", iv: createBytes(12) };
  const pbkdf2 = { name: "PBKDF2", hash: "SHA-256", salt: MESSAGE, iterations: 1 };
  const [signing, agreement, otherCurve] = await Promise.all(
    [ecdsa, ecdh, { ...ecdh, namedCurve: "P-384" }].map(generatePair),
  );
  const [aes, cbc] = await Promise.all(
    ["AES-GCM", "AES-CBC"].map((name) => importSecret(name, 16, "encrypt", "decrypt")),
  );
  const password = await importSecret("PBKDF2", 4, "deriveBits");
  const [jwk, spki] = await Promise.all(
    ["jwk", "spki"].map((format) => subtle.exportKey<object>(format, signing.publicKey)),
  );
  const importJwk = (changes: object) => () =>
    subtle.importKey("jwk", { ...jwk, ...changes }, ecdsa, true, ["verify"]);
  const results = await observeAll({
    unknownAlgorithm: () => subtle.generateKey("ROT13", true, ["sign"]),
    unknownHash: () => subtle.digest("SHA-0", MESSAGE),
    unknownCurve: () => generatePair({ ...ecdsa, namedCurve: "P-1" }),
    textAsData: () => subtle.digest("SHA-256", "text"),
    forgedKey: () => subtle.encrypt(gcm, { ...aes }, MESSAGE),
    missingIv: () => subtle.encrypt("AES-GCM", aes, MESSAGE),
    emptyIv: () => subtle.encrypt({ ...gcm, iv: new Uint8Array() }, aes, MESSAGE),
    shortIv: () => subtle.encrypt({ ...gcm, name: "AES-CBC" }, cbc, MESSAGE),
    tagLength: () => subtle.encrypt({ ...gcm, tagLength: 8 }, aes, MESSAGE),
    wrongTag: () => subtle.decrypt(gcm, aes, MESSAGE),
    missingTag: () => subtle.decrypt(gcm, aes, createBytes(15)),
    wrongPadding: () => subtle.decrypt({ name: "AES-CBC", iv: createBytes(16) }, cbc, createBytes(32)),
    repeatedCounter: async () =>
      subtle.encrypt(
        { name: "AES-CTR", counter: createBytes(16), length: 2 },
        await importSecret("AES-CTR", 16, "encrypt"),
        MESSAGE,
      ),
    otherAlgorithm: () => subtle.encrypt(gcm, cbc, MESSAGE),
    missingUsage: async () => subtle.decrypt(gcm, await importSecret("AES-GCM", 16, "encrypt"), MESSAGE),
    publicSignature: () => subtle.sign(ecdsa, signing.publicKey, MESSAGE),
    noUsage: () => importSecret("AES-GCM", 16),
    otherUsage: () => importSecret("AES-GCM", 16, "sign"),
    keyLength: () => importSecret("AES-GCM", 15, "encrypt"),
    generatedKeyLength: () => subtle.generateKey({ name: "AES-GCM", length: 100 }, true, ["encrypt"]),
    emptyHmacKey: () => importSecret({ name: "HMAC", hash: "SHA-256" }, 0, "sign"),
    notExtractable: async () =>
      subtle.exportKey("raw", await subtle.generateKey({ name: "AES-GCM", length: 128 }, false, ["encrypt"])),
    privateAsSpki: () => subtle.exportKey("spki", signing.privateKey),
    damagedDer: () => subtle.importKey("spki", MESSAGE, ecdsa, true, ["verify"]),
    otherCurve: () => subtle.importKey("spki", spki, { ...ecdsa, namedCurve: "P-384" }, true, ["verify"]),
    otherKind: () => subtle.importKey("spki", spki, { name: "RSA-PSS", hash: "SHA-256" }, true, ["verify"]),
    pointOffCurve: importJwk({ y: Buffer.from(createBytes(32)).toString("base64url") }),
    jwkType: importJwk({ kty: "oct" }),
    jwkUse: importJwk({ use: "enc" }),
    jwkOperations: importJwk({ key_ops: ["sign"] }),
    jwkExtractable: importJwk({ ext: false }),
    jwkAlgorithm: importJwk({ alg: "ES384" }),
    otherPeerCurve: () =>
      subtle.deriveBits({ ...ecdh, public: otherCurve.publicKey }, agreement.privateKey, 128),
    privatePeer: () =>
      subtle.deriveBits({ ...ecdh, public: agreement.privateKey }, agreement.privateKey, 128),
    longSecret: () => subtle.deriveBits({ ...ecdh, public: agreement.publicKey }, agreement.privateKey, 264),
    async smallOrderPoint() {
      const peer = await subtle.importKey("raw", new Uint8Array(32), "X25519", true, []);
      return subtle.deriveBits(
        { name: "X25519", public: peer },
        (await generatePair({ name: "X25519" })).privateKey,
        256,
      );
    },
    noIterations: () => subtle.deriveBits({ ...pbkdf2, iterations: 0 }, password, 128),
    partialByte: () => subtle.deriveBits(pbkdf2, password, 12),
    evenExponent: () =>
      generatePair({ name: "RSA-PSS", hash: "SHA-256", ...RSA, publicExponent: Uint8Array.of(4) }),
  });
  return { ...results, construction: await observe(() => Reflect.construct(aes.constructor, [])) };
}
