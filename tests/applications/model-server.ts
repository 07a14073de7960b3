// A mock of OpenAI's chat completions and file upload. Its model calls the first tool, or repeats the last message.

import type { IncomingMessage, ServerResponse } from "node:http";
import { buffer, json } from "node:stream/consumers";

interface CompletionRequest {
  model: string;
  messages: { role: string; content: string }[];
  stream?: boolean;
  tools?: { function: { name: string } }[];
}

function sendJson(response: ServerResponse, status: number, value: unknown): void {
  response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(value));
}

async function describeUpload(request: IncomingMessage): Promise<unknown> {
  const headers = { "content-type": `${request.headers["content-type"]}` };
  const form = await new Response(await buffer(request), { headers }).formData();
  const file = form.get("file") as File;
  return { purpose: form.get("purpose"), filename: file.name, content: await file.text() };
}

export async function handleModelRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
  if (request.url === "/v1/files") return sendJson(response, 200, await describeUpload(request));
  const { model, messages, stream, tools } = (await json(request)) as CompletionRequest;
  if (model === "absent") return sendJson(response, 404, { error: { message: "no such model" } });
  const { role, content } = messages[messages.length - 1];
  const call = tools && role !== "tool" && { name: tools[0].function.name, arguments: '{"row":12}' };
  const message = call
    ? { tool_calls: [{ index: 0, id: "call", type: "function", function: call }] }
    : { content };
  const ending = { index: 0, finish_reason: call ? "tool_calls" : "stop" };
  const fields = {
    id: "id",
    created: 1,
    model,
    usage: { prompt_tokens: 1, completion_tokens: 2, total_tokens: 3 },
  };
  if (!stream)
    return sendJson(response, 200, {
      ...fields,
      choices: [{ ...ending, message: { role: "assistant", ...message } }],
    });

  const sendChoice = (choice: object): unknown =>
    response.write(`data: ${JSON.stringify({ ...fields, choices: [choice] })}\n\n`);
  response.writeHead(200, { "content-type": "text/event-stream" });
  for (const delta of call ? [message] : content.split(/(?= )/).map((word) => ({ content: word })))
    sendChoice({ index: 0, delta: { role: "assistant", ...delta } });
  if (model === "endless") return;
  sendChoice({ ...ending, delta: {} });
  response.end("data: [DONE]\n\n");
}
