import { Agent, callable, type Connection, getCurrentAgent, type StreamingResponse } from "agents";

export class Counter extends Agent<never, { count: number }> {
  initialState = { count: 0 };

  @callable()
  async add(amount: number): Promise<number> {
    await scheduler.wait(1);
    if (getCurrentAgent().agent !== this) throw new Error("the agent's context is lost");
    this.setState({ count: this.state.count + amount });
    return this.sql<{ count: number }>`SELECT ${this.state.count} AS count`[0].count;
  }

  @callable({ streaming: true })
  countDown(stream: StreamingResponse): void {
    for (const value of [2, 1]) stream.send(value);
    stream.end(0);
  }

  async addLater(amount: number): Promise<string> {
    return (await this.schedule(0, "add", amount)).callback;
  }

  getCount(): number {
    return this.state.count;
  }

  onRequest(request: Request): Response {
    return new Response(`${new URL(request.url).pathname} ${this.name} ${this.state.count}`);
  }

  onMessage(connection: Connection, message: unknown): void {
    connection.send(`echo ${message}`);
  }
}
