import { catchError, createCloneableValues } from "./observation.ts";
import type { Env } from "./peer.ts";

export function convertIds(_ctx: DurableObjectState, { PEER }: Env): unknown[] {
  const id = PEER.idFromName("é");
  const uniqueId = PEER.newUniqueId();
  return [
    id.name,
    PEER.get(id).name,
    PEER.getByName("é").id.equals(id),
    PEER.idFromString(id.toString()).equals(id),
    uniqueId.equals(PEER.newUniqueId()),
    /^[0-9a-f]{64}$/.test(uniqueId.toString()),
    catchError(() => PEER.idFromString("xyz")),
  ];
}

export async function cloneArguments(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const stub = PEER.getByName("clone");
  const cycle: { self?: unknown } = {};
  cycle.self = cycle;
  const copy = (await stub.echoValue(cycle)) as typeof cycle;
  return [await stub.echoValue(createCloneableValues()), await stub.echoValue(undefined), copy.self === copy];
}

export async function keepWritesOfAFailedCall(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const stub = PEER.getByName("exception");
  const error = await stub.writeAndThrow("key").catch((error: Error & { remote: boolean }) => error);
  return [error instanceof RangeError, error.message, error.remote, await stub.readValue("key")];
}

export async function interleaveCalls(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const stub = PEER.getByName("concurrency");
  const counts = await Promise.all(
    Array.from({ length: 12 }, (_, index) => (index % 2 ? stub.increment() : stub.incrementExclusively())),
  );
  return [counts.sort(), await stub.callSelf("concurrency")];
}

export async function blockConcurrency(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const getStub = (): ReturnType<typeof PEER.get> => PEER.getByName("blocking");
  return [
    await getStub().listEvents(),
    await catchError(async () => getStub().failWhileBlocked()),
    await getStub().listEvents(),
  ];
}

export function changeAlarm(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  return PEER.getByName("changeAlarm").changeAlarm();
}

export async function fetchThroughStub(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const response = await PEER.getByName("fetch").fetch("http://peer/path?q=1", {
    method: "put",
    headers: { "X-Name": "ada" },
    body: "é",
  });
  return [
    response.status,
    response.headers.get("x-reply"),
    response.headers.get("content-type"),
    await response.json(),
  ];
}

export async function receiveExceptions(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const describeException = (error: Record<string, unknown>): unknown[] => [
    [error.constructor.name, error.name, error.message, error.code, error.outcome === "own", error.retryable],
    [
      error.remote,
      error.details,
      error.errors,
      error.cause instanceof Error && describeException(error.cause as never),
    ],
  ];
  const observations = [];
  for (const kind of ["fields", "plain", "object", "text", "dom", "aggregate"]) {
    const stub = PEER.getByName("exceptions");
    observations.push(await stub.throwException(kind).catch(describeException));
    observations.push(await stub.forwardException(kind).catch(describeException));
  }
  return observations;
}

export async function pipelineCalls(_ctx: DurableObjectState, { PEER }: Env): Promise<unknown[]> {
  const result = PEER.getByName("pipeline").echoValue({ seat: { row: 7 } });
  return [await (result as unknown as { seat: { row: Promise<number> } }).seat.row, await result];
}

export async function inspectStubResponse(_ctx: DurableObjectState, { PLAIN }: Env): Promise<unknown[]> {
  const response = await PLAIN.getByName("a").fetch("http://plain/a?b#c");
  const { url, redirected, statusText, type } = response;
  return [
    url,
    redirected,
    statusText,
    type,
    catchError(() => response.headers.set("a", "1")),
    await response.text(),
  ];
}

export function convertNames(_: DurableObjectState, { PEER }: Env): unknown[] {
  const id = PEER.idFromName("a");
  return [
    ...[42, 5n, true, null, new URL("http://a/"), [1, "a"]].map(
      (name) => PEER.getByName(name as never).id.name,
    ),
    PEER.idFromName(42 as never).equals(PEER.idFromName("42")),
    PEER.idFromString(id as never).equals(id),
  ];
}
