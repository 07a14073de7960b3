import crypto, { type KeyObject } from "node:crypto";
import { promisify } from "node:util";

import { catchCode, createBytes, type Observations, observeAll } from "./observation.ts";

const MESSAGE = createBytes(100);
const HASHES = "md5 sha1 SHA224 sha256 RSA-SHA256 sha-384 sha512 sha512-256 sha3-256 sha3-512".split(" ");
const KEY_TYPES = [
  ["rsa", { modulusLength: 1024 }],
  ["ec", { namedCurve: "P-256" }],
  ["ec", { namedCurve: "secp521r1" }],
  ["ec", { namedCurve: "secp256k1" }],
  ["ed25519", {}],
] as const;
const SIGNATURE_OPTIONS = [{}, { dsaEncoding: "ieee-p1363" as const }];
const PSS_OPTIONS = [
  { padding: crypto.constants.RSA_PKCS1_PSS_PADDING },
  { padding: crypto.constants.RSA_PKCS1_PSS_PADDING, saltLength: crypto.constants.RSA_PSS_SALTLEN_DIGEST },
];

interface Product {
  pem: string;
  signatures: string[];
  ciphertext?: string;
}

function transformText(name: string, keyLength: number, ivLength: number): unknown {
  const parameters = [
    name as "aes-128-gcm",
    createBytes(keyLength),
    ivLength ? createBytes(ivLength) : null,
    { authTagLength: 16 },
  ] as const;
  const isAuthenticated = /gcm|poly/.test(name);
  const [cipher, decipher] = [crypto.createCipheriv, crypto.createDecipheriv].map((create) =>
    Reflect.apply(create, undefined, parameters),
  ) as [crypto.CipherGCM, crypto.DecipherGCM];
  if (isAuthenticated) for (const stream of [cipher, decipher]) stream.setAAD(MESSAGE);
  const text =
    cipher.update("é€😀 seat", "utf8", "base64") +
    cipher.update("ff".repeat(9), "latin1", "base64") +
    cipher.final("base64");
  if (isAuthenticated) decipher.setAuthTag(cipher.getAuthTag());
  const parts = [...Buffer.from(text, "base64")].map((byte) =>
    decipher.update(Buffer.of(byte), undefined, "utf8"),
  );
  return [text, isAuthenticated && cipher.getAuthTag(), parts.join("") + decipher.final("utf8")];
}

function decryptGcm(tag: Uint8Array | undefined): unknown {
  const decipher = crypto.createDecipheriv("aes-128-gcm", createBytes(16), createBytes(12));
  if (tag) decipher.setAuthTag(tag);
  return [decipher.update(MESSAGE), decipher.final()];
}

export function observeSymmetric(): Promise<Observations> {
  const key = crypto.createSecretKey("6b6579", "hex");
  return observeAll({
    ...Object.fromEntries(
      HASHES.map((name) => [
        name,
        () => [
          crypto
            .createHash(name)
            .update("é\ud800")
            .update("ff", "hex")
            .update(createBytes(70_000))
            .copy()
            .digest("base64url"),
          crypto.createHmac(name, key).update(MESSAGE).digest(),
          crypto.createHmac(name, "").digest("hex"),
          crypto.pbkdf2Sync("é", MESSAGE, 600, 70, name),
          crypto.hkdfSync(name, key, "", "info", 70),
        ],
      ]),
    ),
    oneShot: () => crypto.hash("sha1", "seat"),
    ripemd: () => crypto.hash("ripemd160", MESSAGE, "buffer"),
    hashStream: () => crypto.createHash("md5").setEncoding("hex").end("seat").read(),
    scrypt: () => [
      crypto.scryptSync("é", "salt", 64),
      crypto.scryptSync(MESSAGE, "", 9, { N: 16, r: 1, p: 2 }),
    ],
    callbacks: () =>
      Promise.all([
        promisify(crypto.scrypt)("a", "b", 8),
        promisify(crypto.pbkdf2)("a", "b", 2, 8, "sha1"),
        promisify(crypto.hkdf)("sha1", "a", "b", "c", 8),
      ]),
    ...Object.fromEntries(
      (
        [
          ["aes-128-gcm", 16, 12],
          ["aes-256-gcm", 32, 16],
          ["AES-256-CBC", 32, 16],
          ["aes192", 24, 16],
          ["aes-128-ctr", 16, 16],
          ["aes-256-cfb", 32, 16],
          ["aes-128-ofb", 16, 16],
          ["aes-128-ecb", 16, 0],
          ["chacha20-poly1305", 32, 12],
          ["des-ede3-cbc", 24, 8],
        ] as const
      ).map(([name, keyLength, ivLength]) => [name, () => transformText(name, keyLength, ivLength)]),
    ),
    wrongTag: () => decryptGcm(createBytes(16)),
    missingTag: () => decryptGcm(undefined),
    noPadding: () =>
      crypto.createCipheriv("aes-128-cbc", createBytes(16), createBytes(16)).setAutoPadding(false).final(),
    secretKey: () => [
      key.type,
      key.symmetricKeySize,
      key.export(),
      key.export({ format: "jwk" }),
      key.equals(crypto.createSecretKey("key", "utf8")),
      key instanceof crypto.KeyObject,
    ],
    async fromCryptoKey() {
      const cryptoKey = await crypto.webcrypto.subtle.importKey(
        "raw",
        MESSAGE,
        { name: "HMAC", hash: "SHA-1" },
        true,
        ["sign"],
      );
      return crypto.KeyObject.from(cryptoKey).export();
    },
    async random() {
      const integers = new Set(Array.from({ length: 1000 }, () => crypto.randomInt(-2, 3)));
      const filled = crypto.randomFillSync(new Uint32Array(20), 2, 16);
      const bytes = await promisify(crypto.randomBytes)(100_000);
      return [
        [...integers].sort(),
        [filled[1], filled[18]],
        new Set(filled).size > 10,
        new Set(bytes.subarray(70_000)).size,
        crypto.randomUUID().length,
      ];
    },
    timingSafeEqual: () => [1, 2].map((seed) => crypto.timingSafeEqual(MESSAGE, createBytes(100, seed))),
    codes: () =>
      [
        () => crypto.timingSafeEqual(MESSAGE, createBytes(1)),
        () => [crypto.createHash("md5")].map((hash) => [hash.digest(), hash.digest()]),
        () => crypto.createHash("md5").update(1 as never),
        () => crypto.createCipheriv("aes-128-cbc", MESSAGE, createBytes(16)),
        () => crypto.createCipheriv("aes-128-cbc", createBytes(16), MESSAGE),
        () => crypto.createCipheriv("rot13", MESSAGE, MESSAGE),
        () => crypto.createCipheriv("aes-128-gcm", createBytes(16), MESSAGE).getAuthTag(),
        () => decryptGcm(createBytes(3)),
        () => crypto.scryptSync("a", "b", 8, { N: 3 }),
        () => crypto.scryptSync("a", "b", 8, { N: 65_536 }),
        () => crypto.pbkdf2Sync("a", "b", 0, 8, "sha1"),
        () => crypto.randomBytes(-1),
        () => crypto.randomInt(3, 3),
        () => crypto.createPublicKey(key),
      ].map(catchCode),
    textAsKey: () => crypto.createPrivateKey("secret"),
  });
}

function listSignatureOptions(key: KeyObject): object[] {
  return key.asymmetricKeyType === "rsa" ? [{}, ...PSS_OPTIONS] : SIGNATURE_OPTIONS;
}

export async function produceSignatures(): Promise<Product[]> {
  const products: Product[] = [];
  for (const [type, options] of KEY_TYPES) {
    const { privateKey: key, publicKey } = await promisify(crypto.generateKeyPair)(
      type as "ed25519",
      options as object,
    );
    const signatures = listSignatureOptions(key).map((signatureOptions) =>
      type === "ed25519"
        ? crypto.sign(null, MESSAGE, key).toString("hex")
        : crypto
            .createSign("RSA-SHA384")
            .update(MESSAGE.subarray(0, 9))
            .update(MESSAGE.subarray(9))
            .sign({ key, ...signatureOptions }, "hex"),
    );
    const ciphertext =
      type === "rsa"
        ? crypto.publicEncrypt({ key: publicKey, oaepHash: "sha256" }, Buffer.from("seat")).toString("hex")
        : undefined;
    products.push({ pem: key.export({ format: "pem", type: "pkcs8" }) as string, signatures, ciphertext });
  }
  return products;
}

export function consumeSignatures(products: Product[]): Promise<Observations> {
  const actions: Record<string, () => unknown> = {};
  for (const [index, { pem, signatures, ciphertext }] of products.entries()) {
    const privateKey = crypto.createPrivateKey(`comment\r\n${pem.replaceAll("\n", "\r\n")}`);
    const key = crypto.createPublicKey(pem);
    const type = key.asymmetricKeyType;
    actions[`${index} details`] = () => [
      type,
      key.type,
      privateKey.type,
      key.asymmetricKeyDetails,
      key.equals(crypto.createPublicKey(privateKey)),
    ];
    for (const [offset, options] of listSignatureOptions(key).entries())
      for (const [name, message] of Object.entries({ valid: MESSAGE, damaged: MESSAGE.subarray(1) }))
        actions[`${index} ${offset} ${name}`] = () =>
          crypto.verify(
            type === "ed25519" ? null : "sha384",
            message,
            { key, ...options },
            Buffer.from(signatures[offset], "hex"),
          );
    const encodings = [
      [key, "spki"],
      [privateKey, "pkcs8"],
      ...(type === "rsa"
        ? [
            [key, "pkcs1"],
            [privateKey, "pkcs1"],
          ]
        : []),
      ...(type === "ec" ? [[privateKey, "sec1"]] : []),
    ] as [KeyObject, "pkcs1"][];
    for (const [source, encoding] of encodings)
      for (const format of ["pem", "der", "jwk"] as "pem"[])
        actions[`${index} ${source.type} ${encoding} ${format}`] = () => {
          const exported = source.export({ format, type: encoding });
          const create = source.type === "public" ? crypto.createPublicKey : crypto.createPrivateKey;
          return [exported, create({ key: exported, format, type: encoding }).equals(source)];
        };
    if (ciphertext)
      actions.plaintext = () =>
        crypto.privateDecrypt({ key: pem, oaepHash: "sha256" }, Buffer.from(ciphertext, "hex"));
    if (type === "ec")
      actions[`${index} agreement`] = () => {
        const ecdh = crypto.createECDH(key.asymmetricKeyDetails?.namedCurve as string);
        ecdh.setPrivateKey(createBytes(32));
        const compressedPoint = ecdh.getPublicKey("hex", "compressed");
        return [
          crypto.diffieHellman({ privateKey, publicKey: key }),
          ecdh.getPublicKey(),
          compressedPoint,
          ecdh.computeSecret(compressedPoint, "hex"),
        ];
      };
  }
  return observeAll(actions);
}

export function readCertificate(pem: string): Promise<Observations> {
  return observeAll({ key: () => crypto.createPublicKey(pem).export({ format: "jwk" }) });
}
