// `FormData` as a body.

import { bodyHost, concatenateBytes, encodeText } from "../body-host.ts";
import { host, loadModule } from "../host.ts";
import { URLSearchParams } from "../url.ts";
import { File, getBlobBytes } from "./blob.ts";
import { FormData } from "./form-data.ts";

/** `src/host/multipart.rs`. */
const multipartHost = host.loadExtension("multipart") as {
  parseMultipart(
    body: Uint8Array,
    contentType: string,
  ): [name: string, fileName: string | undefined, mediaType: string | undefined, bytes: Uint8Array][];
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

export function parseFormData(bytes: Uint8Array, contentType: string): FormData {
  const form = new FormData();
  const mediaType = contentType.split(";")[0].trim().toLowerCase();
  if (mediaType === "application/x-www-form-urlencoded") {
    for (const [name, value] of new URLSearchParams(`?${bodyHost.decodeText(bytes)}`).entries())
      form.append(name, value);
  } else if (mediaType === "multipart/form-data") {
    for (const [name, fileName, type, part] of multipartHost.parseMultipart(bytes, contentType))
      form.append(name, fileName ? new File([part], fileName, { type }) : bodyHost.decodeText(part));
  } else {
    throw new TypeError(
      `formData() needs the Content-Type multipart/form-data or application/x-www-form-urlencoded, not "${contentType}"`,
    );
  }
  return form;
}
