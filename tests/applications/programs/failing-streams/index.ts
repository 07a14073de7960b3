// Each kind of instance returns a stream that fails after its second write.

import { DurableObject } from "cloudflare:workers";
import { Entity } from "pindb:runtime";

function createResponse({ storage }: DurableObjectState): Response {
  let count = 0;
  const stream = new ReadableStream({
    async pull(controller) {
      await storage.sync();
      storage.kv.put("count", ++count);
      if (count === 2) throw new Error("failure");
      controller.enqueue(Uint8Array.of(count));
    },
  });
  return new Response(stream);
}

export class Shared extends Entity {
  static instancePerCall = false;

  fetch(): Response {
    return createResponse(this.ctx);
  }

  getCount(): unknown {
    return this.ctx.storage.kv.get("count");
  }
}

export class PerCall extends Entity {
  static instancePerCall = true;

  fetch(): Response {
    return createResponse(this.ctx);
  }

  getCount(): unknown {
    return this.ctx.storage.kv.get("count");
  }
}

export class Durable extends DurableObject {
  fetch(): Response {
    return createResponse(this.ctx);
  }

  getCount(): unknown {
    return this.ctx.storage.kv.get("count");
  }
}

export class Reader extends Entity<Record<string, DurableObjectNamespace<Shared>>> {
  /** Returns whether the body has failed, and the stored count. */
  async read(className: string): Promise<unknown[]> {
    const stub = this.env[className].getByName("a");
    const response = await stub.fetch("http://a.test");
    return [
      await response.text().then(
        () => "ends",
        () => "fails",
      ),
      await stub.getCount(),
    ];
  }
}
