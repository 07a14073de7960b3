// Delivers one request: its first attempt, copies for when a node is silent, and retries after failures.
// docs/internals/client-algorithm.md specifies the algorithm.
import { PindbError } from "./error.ts";
import { Attempt } from "./exchange.ts";
import type { Node } from "./node.ts";
import { decodeError, type Reply, type Request } from "./request.ts";
import type { RetryBudget } from "./retry-budget.ts";
import { findRoute } from "./route-discovery.ts";
import type { Route, RouteTable } from "./route-table.ts";
import { setBackgroundTimeout, type Timer } from "./timer.ts";
import type { Transport } from "./transport.ts";

const CHANGES_PATH = "/v1/changes";
const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 500;
/** How long a request waits for its group's first table, before it is sent without a route. */
const MAX_TABLE_WAIT_MS = 1000;
/** The age at which a request first asks whether its owner has been replaced. No failover ends sooner. */
const FIRST_LOOKUP_AGE_MS = 500;
const MIN_LOOKUP_INTERVAL_MS = 250;
/** The standby learns of a failover first. After this age it may be isolated together with the owner. */
const MAX_STANDBY_LOOKUP_AGE_MS = 2000;
/** Each this many bytes of a request's body add a second to its `attemptTimeoutMs`. */
const BODY_BYTES_PER_SECOND = 2 ** 20;
/** On a slow link a larger body delays the pings behind it, so silence does not show that its connection has failed. */
const MAX_SMALL_BODY_BYTES = 64 * 1024;
/** An attempt that has not failed within this time counts as accepted, so a long call does not keep its token. */
const REFUND_DELAY_MS = 250;

function isReplaced({ node, isDirect }: Attempt, route: Route | undefined): boolean {
  return isDirect && route?.owner !== undefined && route.owner !== node;
}

function mayDelayPings({ exchange, request }: Attempt): boolean {
  return exchange !== undefined && request.bodyBytes > MAX_SMALL_BODY_BYTES;
}

/** Returns the owner if it is silent. It may only be slow, and any other node would forward `request` to it. */
function findSilentOwner(request: Request, route: Route | undefined): Node | undefined {
  return route?.owner?.isSilent && !request.staleness ? route.owner : undefined;
}

function isOnSilentOwner(attempt: Attempt, route: Route | undefined): boolean {
  return attempt.node === findSilentOwner(attempt.request, route) && !mayDelayPings(attempt);
}

/** Whether the attempt's node is unusable, unless as a silent owner, or has been replaced as the owner. */
function isStalled(attempt: Attempt, route: Route | undefined): boolean {
  const isUnusable = !attempt.node.isUsable && !mayDelayPings(attempt) && !isOnSilentOwner(attempt, route);
  return isUnusable || isReplaced(attempt, route);
}

function refundTokenIfDue(attempt: Attempt, now: number): void {
  const { token } = attempt;
  if (!token || now < attempt.refundTime) return;
  const activityTime = attempt.node.isUsable ? attempt.exchange?.activityTime : undefined;
  attempt.refundTime = (activityTime ?? now) + REFUND_DELAY_MS;
  if (now < attempt.refundTime) return;
  [attempt.token, attempt.refundTime] = [undefined, Infinity];
  token.budget.refundToken(token, false);
}

function suggestsIsolation(error: PindbError | undefined): boolean {
  return error?.kind === "unavailable" || error?.kind === "timeout";
}

export class Delivery {
  readonly #transport: Transport;
  readonly #request: Request;
  readonly #isBackground: boolean;
  readonly #resolve: (body: string) => void;
  readonly #reject: (error: PindbError) => void;
  static #count = 0;
  /** Rises in the order in which the requests were made. */
  readonly serialNumber: number = Delivery.#count++;
  /** The position in `Transport.deliveries`. */
  #index = 0;
  /** Present if the request follows its entity's route. */
  #table: RouteTable | undefined;
  /** Attempts start only in the state `sending`. In `draining`, only those that were sent can still succeed. */
  #state: "awaiting_table" | "sending" | "backing_off" | "awaiting_token" | "draining" | "ended" = "sending";
  /** When `awaiting_table` or `backing_off` ends. */
  #resumeTime = Infinity;
  /** No attempt is sent after this, since it would have too little time to be answered. */
  readonly #sendDeadline: number;
  #lookupTime: number;
  /** When the latest attempt becomes overdue, if it was sent at once. */
  #copyTime = Infinity;
  #timer: Timer | undefined;
  /** The attempts that still run, oldest first. Only the last can be unsent. */
  readonly #attempts: Attempt[] = [];
  #attemptTimeoutMs: number;
  #backoffMs = INITIAL_BACKOFF_MS;
  #tokenWait: { budget: RetryBudget; startRetry: () => void } | undefined;
  #lastFailure: { node: Node; error: PindbError } | undefined;
  /** Whether an attempt that has ended or was cancelled may have had an effect. */
  #isOutcomeUnknown = false;

  constructor(
    transport: Transport,
    request: Request,
    isBackground: boolean,
    resolve: (body: string) => void,
    reject: (error: PindbError) => void,
  ) {
    this.#transport = transport;
    this.#request = request;
    this.#isBackground = isBackground;
    this.#resolve = resolve;
    this.#reject = reject;
    this.#sendDeadline = request.startTime + 0.9 * this.#timeoutMs;
    this.#lookupTime = request.startTime + FIRST_LOOKUP_AGE_MS;
    this.#attemptTimeoutMs = Math.min(
      transport.attemptTimeoutMs,
      request.staleness ? this.#timeoutMs / 3 : Infinity,
    );
  }

  start(): void {
    const { target, startTime } = this.#request;
    if (target.routingKey !== undefined && this.#transport.useDirectRouting)
      this.#table = this.#transport.discovery.refreshTable(target.site, startTime);
    this.#index = this.#transport.deliveries.push(this) - 1;
    const route = this.#findRoute();
    this.#getBudget(route).recordRequest();
    if (this.#table?.isInitialized === false) {
      this.#state = "awaiting_table";
      this.#resumeTime = startTime + Math.min(MAX_TABLE_WAIT_MS, this.#timeoutMs / 4);
    } else {
      this.#startNextAttempt();
      this.#lookForSuccessor(false);
      // With a short timeout, the request ends before its first timer.
      this.#testPathIfDue(route, startTime, false);
    }
    this.#scheduleTimer(startTime);
  }

  /** Reacts to a change of a route, or of whether a node is usable. */
  handleChange(): void {
    if (this.#state === "awaiting_table" && this.#table?.isInitialized) this.#startNextAttempt();
    else if (!this.#followRoute()) return;
    this.#scheduleTimer(performance.now());
  }

  get #timeoutMs(): number {
    return Math.round(this.#request.deadline - this.#request.startTime);
  }

  #findRoute(): Route | undefined {
    const { target, staleness } = this.#request;
    const route = this.#table && findRoute(this.#table, target);
    return staleness && target.hash ? this.#table?.getSiteRoute(target.hash) : route;
  }

  #getBudget(route: Route | undefined): RetryBudget {
    return route?.owner?.retryBudget ?? this.#transport.retryBudget;
  }

  /** Whether an attempt is running on whose response the request still counts. */
  #hasLiveAttempt(route: Route | undefined): boolean {
    return this.#attempts.some((attempt) => !attempt.isOverdue && !isStalled(attempt, route));
  }

  /** Returns the first usable node that `isExcluded` does not match. A silent owner counts as usable. */
  #findNode(route: Route | undefined, isExcluded?: (node: Node) => boolean): Node | undefined {
    const owner = findSilentOwner(this.#request, route);
    return owner && !isExcluded?.(owner) ? owner : this.#transport.routes.findUsableNode(route, isExcluded);
  }

  /** Starts a lookup if `isScheduled`, or if the owner is silent. */
  #lookForSuccessor(isScheduled: boolean): void {
    const silentOwner = findSilentOwner(this.#request, this.#findRoute());
    if (!this.#table || !(isScheduled || silentOwner)) return;
    const now = performance.now();
    const prefersStandby =
      now - this.#request.startTime < MAX_STANDBY_LOOKUP_AGE_MS && !silentOwner?.path.isOverdue(now);
    this.#transport.discovery.lookForSuccessor(
      this.#table,
      this.#request.target,
      prefersStandby,
      silentOwner,
    );
  }

  #hasAttemptOn(node: Node): boolean {
    return this.#attempts.some((attempt) => attempt.node === node);
  }

  #scheduleTimer(now: number): void {
    if (this.#state === "ended") return;
    clearTimeout(this.#timer);
    const wakeTime =
      this.#state === "draining"
        ? this.#request.deadline
        : Math.min(
            this.#sendDeadline,
            this.#resumeTime,
            this.#lookupTime,
            this.#copyTime,
            this.#attempts.at(-1)?.refundTime ?? Infinity,
          );
    const startTimer = this.#isBackground ? setBackgroundTimeout : setTimeout;
    this.#timer = startTimer(() => this.#handleTimer(), Math.max(Math.round(wakeTime - now), 1));
  }

  /** Starts an attempt on the best node, preferably not one that has the request already or has just failed it. */
  #startNextAttempt(): Attempt {
    const route = this.#findRoute();
    // An overloaded owner is not avoided, since forwarding would spread its overload.
    const failedNode = suggestsIsolation(this.#lastFailure?.error) ? this.#lastFailure?.node : undefined;
    const node =
      this.#findNode(route, (node) => node === failedNode || this.#hasAttemptOn(node)) ??
      this.#findNode(route) ??
      this.#transport.routes.selectFallbackNode();
    this.#state = "sending";
    this.#resumeTime = Infinity;
    return this.#startAttempt(node, route);
  }

  /** Applies the present route, and the state of its nodes. Returns whether the timer must be set again. */
  #followRoute(): boolean {
    this.#lookForSuccessor(false);
    const route = this.#findRoute();
    const areAllStalled = this.#attempts.every((attempt) => isStalled(attempt, route));
    if (this.#tokenWait && this.#tokenWait.budget !== this.#getBudget(route)) {
      this.#cancelRetry();
      if (!areAllStalled || !this.#attempts.some((attempt) => isReplaced(attempt, route))) {
        this.#waitForToken();
        return true;
      }
      this.#state = "sending";
    }
    if (this.#state !== "sending" || performance.now() >= this.#sendDeadline) return false;
    return areAllStalled && this.#bypassStalledAttempts(route);
  }

  /** Moves an unsent request to a usable node, or sends a copy there. Returns whether there is such a node. */
  #bypassStalledAttempts(route: Route | undefined): boolean {
    const node = this.#findNode(route, (node) => this.#hasAttemptOn(node));
    if (!node) return false;
    const attempt = this.#attempts.at(-1);
    // A new owner gets each request once without a token, like any owner.
    if (attempt?.exchange && !isReplaced(attempt, route)) this.#waitForToken();
    else this.#startAttempt(node, route);
    return true;
  }

  #testPathIfDue(route: Route | undefined, now: number, isCallSlow: boolean): void {
    const owner = this.#request.staleness ? undefined : route?.owner;
    if (owner?.path.isTestDue(now, isCallSlow) && (owner.isUsable || owner.isSilent))
      this.#transport.discovery.testPath(owner, route?.standby, this.#request.target);
  }

  #startAttempt(node: Node, route: Route | undefined): Attempt {
    // A copy is cancelled if an earlier attempt is answered, which it could not be in a batch.
    // A stalled node's writes are too many for that, and their keys keep them from running twice.
    const isAbandoned = this.#request.isReadOnly ? isReplaced : isStalled;
    const allowsBatch = this.#attempts.every((attempt) => !attempt.exchange || isAbandoned(attempt, route));
    // Any other attempt may be about to finish a long call.
    this.#cancelAttempts((attempt, index) => !attempt.exchange || (index > 0 && isStalled(attempt, route)));
    if (this.#request.path === CHANGES_PATH) {
      // Each attempt downloads the page from the object store, so only two run.
      const copies = this.#attempts.filter((attempt) => !isStalled(attempt, route)).slice(1);
      this.#cancelAttempts((attempt) => copies.includes(attempt));
    }
    const attempt: Attempt = new Attempt(node, this.#request, (result) =>
      this.#handleResult(attempt, result),
    );
    attempt.isDirect = route?.owner === node;
    attempt.allowsBatch = allowsBatch;
    this.#attempts.push(attempt);
    this.#scheduleCopy(performance.now());
    return attempt;
  }

  #scheduleCopy(activityTime: number): void {
    const transferMs = (1000 * this.#request.bodyBytes) / BODY_BYTES_PER_SECOND;
    this.#copyTime = activityTime + this.#attemptTimeoutMs + transferMs;
  }

  /** An attempt that was sent may still take effect. */
  #cancelAttempts(isSelected: (attempt: Attempt, index: number) => boolean): void {
    for (let index = this.#attempts.length - 1; index >= 0; index--) {
      if (!isSelected(this.#attempts[index], index)) continue;
      const [attempt] = this.#attempts.splice(index, 1);
      this.#isOutcomeUnknown ||= attempt.exchange !== undefined;
      attempt.cancel();
    }
  }

  #handleResult(attempt: Attempt, result: Reply | PindbError): void {
    this.#attempts.splice(this.#attempts.indexOf(attempt), 1);
    let bodyOrError: string | PindbError;
    if (result instanceof PindbError) bodyOrError = result;
    else {
      const isSuccess = result.status >= 200 && result.status < 300;
      // The response may describe only one of a proxy's copies of the attempt.
      this.#isOutcomeUnknown ||=
        !isSuccess &&
        !this.#request.isReadOnly &&
        !this.#transport.urlsNeverRepeat &&
        !attempt.node.isAdvertised;
      if (result.isBatchRefusal) return void this.#startAttempt(attempt.node, this.#findRoute());
      // Any node may answer a stale read, so its reply says nothing about the owner.
      if (this.#table && !this.#request.staleness)
        this.#transport.discovery.checkRoute(
          this.#table,
          this.#request.target,
          attempt.node,
          result.ownerUrl,
        );
      bodyOrError = isSuccess ? result.body : decodeError(result);
    }
    if (typeof bodyOrError !== "string" && bodyOrError.isTransient) {
      if (suggestsIsolation(bodyOrError)) attempt.node.replaceConnection(attempt);
      this.#handleFailure(attempt.node, bodyOrError);
      this.#followRoute();
      return this.#scheduleTimer(performance.now());
    }
    this.#finish(bodyOrError);
    attempt.token?.budget.refundToken(attempt.token, true);
  }

  #handleFailure(node: Node, error: PindbError): void {
    const [now, route] = [performance.now(), this.#findRoute()];
    this.#getBudget(route).recordFailure(error.kind === "overloaded");
    const isUnreachable = error.outcome === "not_applied" && !node.isUsable;
    const canRetryAtOnce = error.kind === "connection" && (!this.#lastFailure || isUnreachable);
    // A later refusal says nothing about an earlier attempt that may still be in transit.
    this.#isOutcomeUnknown ||= error.outcome === "unknown";
    this.#lastFailure = { node, error };
    const retryTime = now + (error.retryAfterMs ?? 0) + this.#backoffMs * (0.5 + Math.random() / 2);
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    if (this.#state === "draining" || retryTime >= this.#sendDeadline) return this.#stopSending(now);
    if (this.#state !== "sending" || this.#hasLiveAttempt(route)) return;
    if (canRetryAtOnce && this.#transport.routes.findUsableNode(route)) return void this.#startNextAttempt();
    this.#state = "backing_off";
    this.#resumeTime = retryTime;
  }

  #handleTimer(): void {
    const now = performance.now();
    if (this.#state === "draining" || now >= this.#sendDeadline) this.#stopSending(now);
    else {
      for (const attempt of this.#attempts) refundTokenIfDue(attempt, now);
      if (now >= this.#resumeTime) this.#resumeSending();
      if (now >= this.#lookupTime) {
        this.#lookupTime = now + Math.max(MIN_LOOKUP_INTERVAL_MS, (now - this.#request.startTime) / 4);
        this.#lookForSuccessor(true);
        this.#testPathIfDue(this.#findRoute(), now, true);
      }
      if (now >= this.#copyTime) this.#copyOverdueAttempt(now);
      this.#followRoute();
    }
    this.#scheduleTimer(now);
  }

  #resumeSending(): void {
    if (this.#state === "awaiting_table") this.#startNextAttempt();
    else this.#waitForToken();
  }

  #waitForToken(): void {
    const budget = this.#getBudget(this.#findRoute());
    const startRetry = (): void => {
      const token = { budget, takeTime: performance.now() };
      [this.#state, this.#tokenWait] = ["sending", undefined];
      // A stalled node may have been heard during the wait. The refund must not recurse into the next waiter.
      if (this.#hasLiveAttempt(this.#findRoute()))
        return queueMicrotask(() => budget.refundToken(token, false));
      const attempt = this.#startNextAttempt();
      [attempt.token, attempt.refundTime] = [token, token.takeTime + REFUND_DELAY_MS];
      this.#scheduleTimer(token.takeTime);
    };
    [this.#state, this.#resumeTime, this.#tokenWait] = ["awaiting_token", Infinity, { budget, startRetry }];
    budget.addWaiter(this.#request.target.path, startRetry);
  }

  #cancelRetry(): void {
    this.#tokenWait?.budget.removeWaiter(this.#request.target.path, this.#tokenWait.startRetry);
    this.#tokenWait = undefined;
  }

  #copyOverdueAttempt(now: number): void {
    const attempt = this.#attempts.at(-1);
    if (!attempt) return this.#scheduleCopy(now);
    // An attempt that has not been sent counts as active.
    this.#scheduleCopy(Math.max(...this.#attempts.map((other) => other.exchange?.activityTime ?? now)));
    if (now < this.#copyTime) return;
    this.#scheduleCopy(now);
    const [route, { node, exchange }] = [this.#findRoute(), attempt];
    // The owner has the request, so a copy would only add to its load. A stale read's host is no owner, and may be isolated.
    const isOnLiveOwner =
      !this.#request.staleness &&
      node === route?.owner &&
      node.isUsable &&
      exchange &&
      node.isMonitored(exchange.link);
    if (!exchange || isOnLiveOwner || isOnSilentOwner(attempt, route)) return;
    // The probe would hold back every call to the only usable URL, although that may be a load balancer.
    if (this.#transport.routes.findUsableNode(undefined, (node) => node === attempt.node))
      attempt.node.probeForSilence(attempt);
    attempt.isOverdue = true;
    attempt.node.replaceConnection(attempt);
    if (this.#state !== "sending" || !this.#getBudget(route).tryTakeFreeToken()) return;
    this.#attemptTimeoutMs *= 2;
    this.#startNextAttempt();
  }

  /** Cancels whatever has not been sent, and fails unless a sent attempt can still be answered in time. */
  #stopSending(now: number): void {
    this.#state = "draining";
    this.#cancelRetry();
    const unsentAttempt = this.#attempts.at(-1)?.exchange ? undefined : this.#attempts.pop();
    unsentAttempt?.cancel();
    if (this.#attempts.length > 0) {
      if (now < this.#request.deadline) return;
      return this.#finish(
        new PindbError("timeout", "timeout", `no response within ${this.#timeoutMs} ms`, "unknown"),
      );
    }
    if (this.#lastFailure) return this.#finish(this.#lastFailure.error);
    if (unsentAttempt?.node.isConnected === false)
      return this.#finish(unsentAttempt.node.createConnectionError());
    const message = `the request was queued in the client for most of its ${this.#timeoutMs} ms`;
    this.#finish(new PindbError("overloaded", "client_overloaded", message, "not_applied"));
  }

  #finish(bodyOrError: string | PindbError): void {
    this.#state = "ended";
    clearTimeout(this.#timer);
    this.#cancelRetry();
    this.#cancelAttempts(() => true);
    const lastDelivery = this.#transport.deliveries.pop();
    if (lastDelivery && lastDelivery !== this) {
      lastDelivery.#index = this.#index;
      this.#transport.deliveries[this.#index] = lastDelivery;
    }
    if (typeof bodyOrError === "string") return this.#resolve(bodyOrError);
    // An earlier request with the caller's key may still be in transit, whatever this one has found.
    if (this.#isOutcomeUnknown || this.#request.hasCallerKey) bodyOrError.outcome = "unknown";
    bodyOrError.idempotencyKey = this.#request.idempotencyKey;
    this.#reject(bodyOrError);
  }
}
