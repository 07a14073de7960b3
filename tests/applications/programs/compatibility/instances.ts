// What a failure does to an instance, and the order of the calls that resume in one turn.

import type { Action, Failure } from "./account.ts";
import type { Env } from "./peer.ts";

const FAILURES: Failure[] = ["exception", "failedWrite", "transaction", "refusedCommit", "block"];
const ACTIONS: Action[] = ["append", "appendLater", "block", "transaction", "timer", "race"];

function checkSuccess(call: Promise<unknown>): Promise<boolean> {
  return call.then(
    () => true,
    () => false,
  );
}

export async function failBesideWaitingCall(_ctx: DurableObjectState, { ACCOUNT }: Env): Promise<unknown[]> {
  const observations = [];
  for (const failure of FAILURES) {
    const stub = ACCOUNT.getByName(failure);
    await stub.getState();
    const results = [checkSuccess(stub.runAfterSignal("append")), checkSuccess(stub.fail(failure))];
    await results[1];
    // On workerd, a reset breaks the stub.
    const newStub = ACCOUNT.getByName(failure);
    await newStub.sendSignal();
    observations.push([failure, await Promise.all(results), await newStub.getState()]);
  }
  return observations;
}

async function runTogether({ ACCOUNT }: Env, actions: Action[]): Promise<unknown[]> {
  const stub = ACCOUNT.getByName(actions.join());
  await Promise.all([...actions.map((action) => stub.runAfterSignal(action)), stub.sendSignal()]);
  return [actions.join(), await stub.getState()];
}

export async function orderCallbacks(_ctx: DurableObjectState, env: Env): Promise<unknown[]> {
  const observations = [];
  for (const first of ACTIONS)
    for (const second of ACTIONS) observations.push(await runTogether(env, [first, second]));
  return observations;
}

export async function depositBesideBlock(_ctx: DurableObjectState, env: Env): Promise<unknown[]> {
  return [
    await runTogether(env, ["deposit", "depositInBlock"]),
    await runTogether(env, ["depositInBlock", "deposit"]),
    await runTogether(env, ["depositInBlock", "deposit", "depositInBlock"]),
  ];
}
