// `FormData` as a body.

import { bodyHost, concatenateBytes, encodeText } from "../body-host.ts";
import { TextDecoder } from "../encoding.ts";
import { host, loadModule } from "../host.ts";
import { URLSearchParams } from "../url.ts";
import { File, getBlobBytes } from "./blob.ts";
import { FormData } from "./form-data.ts";

/** `src/host/multipart.rs`. */
const multipartHost = host.loadExtension("multipart") as {
  parseMultipart(
    body: Uint8Array,
    boundary: string,
  ): [disposition: string, mediaType: string | undefined, bytes: Uint8Array][];
};

/** Keeps a name from ending its quotes or its header. */
function escapeName(name: string): string {
  return name.replace(/["\r\n]/g, encodeURIComponent).replaceAll("\\", "\\\\");
}

/** Returns the body and its `Content-Type`. */
export function formatMultipart(form: FormData): [Uint8Array<ArrayBuffer>, string] {
  const boundary = loadModule("crypto").crypto.getRandomValues(new Uint8Array(16)).toHex();
  const parts: Uint8Array[] = [];
  for (const [name, value] of form.entries()) {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name="${escapeName(name)}"`;
    if (typeof value === "string") parts.push(encodeText(`${head}\r\n\r\n${value}\r\n`));
    else {
      const mediaType = value.type || "application/octet-stream";
      const fileHead = `${head}; filename="${escapeName(value.name)}"\r\nContent-Type: ${mediaType}\r\n\r\n`;
      parts.push(encodeText(fileHead), getBlobBytes(value), encodeText("\r\n"));
    }
  }
  parts.push(encodeText(`--${boundary}--`));
  return [concatenateBytes(parts), `multipart/form-data; boundary=${boundary}`];
}

/** Returns the parameters of a `Content-Type` or `Content-Disposition` header, by their names in lower case. */
function parseParameters(header: string): Map<string, string> {
  const parameters = new Map<string, string>();
  let index = 0;
  const readUntil = (delimiters: string): string => {
    const start = index;
    while (index < header.length && !delimiters.includes(header[index])) index++;
    return header.slice(start, index);
  };
  for (readUntil(";"); index++ < header.length; readUntil(";")) {
    const name = readUntil(";=").trim().toLowerCase();
    if (header[index] !== "=") continue;
    index++;
    let value = readUntil(';"').trim();
    if (header[index] === '"') {
      if (value !== "") throw new TypeError(`the parameter ${name} has a quote inside its unquoted value`);
      for (index++; index < header.length && header[index] !== '"'; index++)
        value += header[header[index] === "\\" ? ++index : index];
      if (header[index] !== '"') throw new TypeError(`the parameter ${name} lacks its closing quote`);
    }
    parameters.set(name, value);
  }
  return parameters;
}

export function parseFormData(bytes: Uint8Array, contentType: string): FormData {
  const [form, decoder] = [new FormData(), new TextDecoder("utf-8", { ignoreBOM: true })];
  const mediaType = contentType.split(";")[0].trim().toLowerCase();
  if (mediaType === "application/x-www-form-urlencoded") {
    const charset = parseParameters(contentType).get("charset") ?? "utf-8";
    if (!/^(utf-?8|us-ascii)$/i.test(charset) && /%[89a-f]|[\x80-\uffff]/i.test(decoder.decode(bytes)))
      throw new TypeError(`formData() reads only the charset UTF-8, not "${charset}"`);
    for (const [name, value] of new URLSearchParams(`?${bodyHost.decodeText(bytes)}`).entries())
      form.append(name, value);
  } else if (mediaType === "multipart/form-data") {
    const boundary = parseParameters(contentType).get("boundary");
    if (!boundary) throw new TypeError("the Content-Type multipart/form-data needs a boundary");
    for (const [disposition, type, part] of multipartHost.parseMultipart(bytes, boundary)) {
      const parameters = parseParameters(disposition);
      const [name, fileName] = [parameters.get("name"), parameters.get("filename")];
      if (name === undefined)
        throw new TypeError("the body is not valid multipart/form-data: a part has no name");
      form.append(name, fileName ? new File([part], fileName, { type }) : decoder.decode(part));
    }
  } else {
    throw new TypeError(
      `formData() needs the Content-Type multipart/form-data or application/x-www-form-urlencoded, not "${contentType}"`,
    );
  }
  return form;
}
