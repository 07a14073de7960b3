import { Entity, type EntityNamespace } from "pindb:runtime";

interface Env {
  Echo: EntityNamespace<Echo>;
}

export class Echo extends Entity<Env> {
  echoText(text: string): string {
    return text;
  }
}

export default {
  async fetch(request: Request, env: Env): Promise<Response> {
    const { pathname } = new URL(request.url);
    if (pathname !== "/loop") return new Response(await env.Echo.getByName("a").echoText(pathname));
    console.log("the loop starts");
    for (;;);
  },
};
