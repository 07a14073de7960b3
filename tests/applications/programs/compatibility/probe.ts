// Enumerates the API by reflection, and exercises each member.

import { DurableObject } from "cloudflare:workers";

import { listExpressions } from "./expressions.ts";
import { listLocaleExpressions } from "./locales.ts";
import type { Env } from "./peer.ts";
import { ARGUMENT_FACTORIES, SUBJECTS } from "./subjects.ts";

type Subject = Record<string | symbol, unknown>;

/** The description of each expression's value, or "throws". */
type Observations = Record<string, string>;

const ARGUMENT_NAMES = Object.keys(ARGUMENT_FACTORIES);
const ARGUMENT_LISTS = [
  [],
  ...ARGUMENT_NAMES.map((name) => [name]),
  ...ARGUMENT_NAMES.flatMap((first) => ARGUMENT_NAMES.map((second) => [first, second])),
];

/** The accessors that show the state of an instance of a Web API class. */
const STATE_PROPERTIES =
  `aborted binaryType bodyUsed bubbles cancelable cancelBubble code data defaultPrevented detail encoding
  fatal headers href locked message method name readyState reason request response signal status statusText type url`.split(
    /\s+/,
  );

function describe(value: unknown, depth = 0): string {
  if (typeof value === "function") return "function";
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
  if (value instanceof Error) return value.name;
  if (value instanceof Date) return `Date ${value.getTime()}`;
  if (value instanceof RegExp) return JSON.stringify(String(value));
  if (value instanceof ArrayBuffer) return `ArrayBuffer ${describe(new Uint8Array(value))}`;
  if (value instanceof DataView) return describe(value.buffer);
  if (depth > 3 || value === globalThis) return "…";
  if (Symbol.iterator in value) {
    const items = Iterator.from(value as Iterable<unknown>).take(16);
    return `[${[...items.map((item) => describe(item, depth + 1))]}]`;
  }
  const keys = Symbol.toStringTag in value ? STATE_PROPERTIES : Object.keys(value).sort();
  const entries = keys
    .map((key) => [key, Reflect.get(value, key)])
    .filter(([, field]) => field !== undefined);
  return `{${entries.map(([key, field]) => `${JSON.stringify(key)}: ${describe(field, depth + 1)}`)}}`;
}

async function observe(evaluate: () => unknown): Promise<string> {
  try {
    return describe(await evaluate());
  } catch {
    return "throws";
  }
}

function findDescriptor(object: unknown, key: string | symbol): PropertyDescriptor | undefined {
  if (object === null || object === undefined) return undefined;
  return Object.getOwnPropertyDescriptor(object, key) ?? findDescriptor(Object.getPrototypeOf(object), key);
}

function listKeys(object: unknown): string[] {
  if ([undefined, null, Object.prototype, Function.prototype].includes(object as object)) return [];
  return [...Object.getOwnPropertyNames(object), ...listKeys(Object.getPrototypeOf(object))];
}

export class Probe extends DurableObject<Env> {
  listSubjects(): string[] {
    const hasMembers = (name: string): boolean => this.listMembers(name).length > 0;
    const isObject = (name: string): boolean => Reflect.get(globalThis, name) instanceof Object;
    return [...Object.keys(SUBJECTS), ...this.listMembers("globalThis").filter(isObject).filter(hasMembers)];
  }

  listMembers(subjectName: string): string[] {
    const subject = this.#createSubject(subjectName);
    const ignoredKeys = [
      "constructor",
      ...(typeof subject === "function" ? ["length", "name", "prototype"] : []),
    ];
    return [...new Set(listKeys(subject))].filter((key) => !ignoredKeys.includes(key));
  }

  readMember(subjectName: string, key: string): Promise<string> {
    return observe(() => {
      const value = this.#createSubject(subjectName)[key];
      // A global object, and each part of `ctx`, is a subject of its own.
      const isSubject = ["globalThis", "ctx", "storage", "crypto", "cloudflare:workers"].includes(
        subjectName,
      );
      return isSubject && typeof value === "object" && value !== null ? {} : value;
    });
  }

  /** Calls the member, with and without `new`, or assigns to it. Observes the subject afterwards, too. */
  async exerciseMember(subjectName: string, key: string, isFunction: boolean): Promise<Observations> {
    const observations: Observations = {};
    for (const names of ARGUMENT_LISTS) {
      const run = (action: (subject: Subject, parameters: unknown[]) => unknown): Promise<string> =>
        observe(async () => {
          const subject = this.#createSubject(subjectName);
          const result = await action(
            subject,
            names.map((name) => ARGUMENT_FACTORIES[name]()),
          );
          return [result === subject ? "this" : describe(result), this.#getState(subjectName, subject)];
        });
      if (!isFunction) {
        if (names.length === 1)
          observations[` = ${names}`] = await run((subject, [value]) => void (subject[key] = value));
      } else if (/^[A-Z]/.test(key) && key !== "UTC") {
        observations[` new(${names})`] = await run((subject, parameters) =>
          Reflect.construct(subject[key] as () => void, parameters),
        );
      } else {
        observations[`(${names})`] = await run((subject, parameters) =>
          Reflect.apply(subject[key] as () => void, subject, parameters),
        );
      }
    }
    return observations;
  }

  hasSetter(subjectName: string, key: string): boolean {
    return findDescriptor(this.#createSubject(subjectName), key)?.set !== undefined;
  }

  /** Evaluates the expressions for `locale`, or those that do not depend on one. */
  async evaluateExpressions(locale?: string): Promise<Observations> {
    const observations: Observations = {};
    for (const [name, evaluate] of locale ? listLocaleExpressions(locale) : listExpressions(this.ctx))
      observations[name] = await observe(evaluate);
    return observations;
  }

  #createSubject(name: string): Subject {
    if (name === "kv" || name === "storage") {
      const { kv } = this.ctx.storage;
      for (const [key] of [...kv.list()]) kv.delete(key);
      for (const key of ["a", "1", "null"]) kv.put(key, key);
    }
    return (
      Object.hasOwn(SUBJECTS, name) ? SUBJECTS[name](this.ctx, this.env) : Reflect.get(globalThis, name)
    ) as Subject;
  }

  #getState(name: string, subject: Subject): unknown {
    if (name === "kv" || name === "storage") return [...this.ctx.storage.kv.list()];
    return Object.hasOwn(SUBJECTS, name) && !["ctx", "sql", "subtle"].includes(name) ? subject : undefined;
  }
}
