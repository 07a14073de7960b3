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
