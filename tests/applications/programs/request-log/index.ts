import { Entity } from "pindb:runtime";

export class Timed extends Entity {
  async writeAfter(delayMs: number): Promise<void> {
    await this.ctx.blockConcurrencyWhile(() => new Promise((resolve) => setTimeout(resolve, delayMs)));
    this.writeValue();
  }

  writeValue(): void {
    this.ctx.storage.kv.put("value", Math.random());
  }

  throwError(): never {
    throw new RangeError("no seats");
  }
}
