// What the example's Flight class needs of "pindb:runtime", on workerd.
import { DurableObject } from "cloudflare:workers";

export class Entity extends DurableObject {
  /** @param {DurableObjectState} ctx @param {unknown} env */
  constructor(ctx, env) {
    super(ctx, env);
    // workerd has no synchronous getAlarm. Reporting an alarm that is already due spares it all alarm work.
    ctx.storage.getAlarmSync = () => 0;
  }
}
