// The routes of the public listener: the page's files and the API.

import type { EntityCallError } from "pindb:runtime";

import type { Env } from "../index.ts";
import { isInvalidNameError } from "../itinerary.ts";
import apiScript from "../page/api.js";
import page from "../page/index.html";
import mainScript from "../page/main.js";
import seatMapScript from "../page/seat-map.js";
import styleSheet from "../page/style.css";
import { checkText } from "../validation.ts";
import * as api from "./api.ts";
import { HttpError, parseInput } from "./http.ts";

/** `name` is the decoded path segment that the route captures. */
type Handler = (env: Env, request: Request, name: string) => Response | Promise<Response>;

const CONTENT_SECURITY_POLICY =
  "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

function createFileHandler(contentType: string, text: string): Handler {
  const headers = {
    "Content-Type": `${contentType}; charset=utf-8`,
    "Content-Security-Policy": CONTENT_SECURITY_POLICY,
  };
  return () => new Response(text, { headers });
}

const ROUTES: [path: RegExp, handlers: Record<string, Handler>][] = [
  [/^\/$/, { GET: createFileHandler("text/html", page) }],
  [/^\/style\.css$/, { GET: createFileHandler("text/css", styleSheet) }],
  [/^\/main\.js$/, { GET: createFileHandler("text/javascript", mainScript) }],
  [/^\/api\.js$/, { GET: createFileHandler("text/javascript", apiScript) }],
  [/^\/seat-map\.js$/, { GET: createFileHandler("text/javascript", seatMapScript) }],
  [/^\/api\/users$/, { POST: api.createUser }],
  [/^\/api\/samples$/, { POST: api.scheduleSampleFlights }],
  [/^\/api\/routes\/([^/]+)\/offers$/, { GET: api.searchFlights }],
  [/^\/api\/flights\/([^/]+)\/seat-map$/, { GET: api.watchSeatMap }],
  [/^\/api\/seats$/, { GET: api.listSeats }],
  [/^\/api\/bookings\/([^/]+)$/, { GET: api.getBooking, PUT: api.putBooking, DELETE: api.cancelBooking }],
];

const createErrorResponse = (status: number, error: string, headers?: HeadersInit): Response =>
  Response.json({ error }, { status, headers });

export async function routeRequest(request: Request, env: Env): Promise<Response> {
  const { pathname } = new URL(request.url);
  const route = ROUTES.find(([path]) => path.test(pathname));
  if (route === undefined) return createErrorResponse(404, `there is no route ${pathname}`);
  const [path, handlers] = route;
  if (!Object.hasOwn(handlers, request.method)) {
    const methods = Object.keys(handlers).join(", ");
    return createErrorResponse(405, `${pathname} accepts only ${methods}`, { Allow: methods });
  }
  try {
    const name = parseInput(() => decodeURIComponent(path.exec(pathname)?.[1] ?? ""));
    if (name !== "") parseInput(() => checkText("the name in the path", name));
    return await handlers[request.method](env, request, name);
  } catch (error) {
    if (error instanceof HttpError) return createErrorResponse(error.status, error.message);
    if (isInvalidNameError(error))
      return createErrorResponse(400, "the name of the route or flight is invalid");
    const { retryable, outcome } = error as Partial<EntityCallError>;
    // Every handler is safe to repeat.
    if (retryable || outcome === "unknown")
      return createErrorResponse(503, "the service is unavailable; repeat the request", {
        "Retry-After": "1",
      });
    throw error;
  }
}
