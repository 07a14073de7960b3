// tests/applications/model-server.ts answers the requests.

import { createOpenAI } from "@ai-sdk/openai";
import { generateText, Output, stepCountIs, streamText, tool } from "ai";
import OpenAI, { toFile } from "openai";
import { z } from "zod";

const messages = [{ role: "user" as const, content: "one twö three" }];

export async function callWithOpenAi(origin: string): Promise<unknown[]> {
  const client = new OpenAI({ apiKey: "key", baseURL: `${origin}/v1`, maxRetries: 0 });
  const { completions } = client.chat;
  const chunks = await Array.fromAsync(await completions.create({ model: "echo", messages, stream: true }));
  const relayed = (await completions.create({ model: "echo", messages, stream: true })).toReadableStream();
  let firstChunk;
  for await (firstChunk of await completions.create({ model: "endless", messages, stream: true })) break;
  return [
    await completions.create({ model: "echo", messages }),
    [chunks, firstChunk, await new Response(relayed).text()],
    await completions.stream({ model: "echo", messages }).finalContent(),
    await completions.create({ model: "absent", messages }).catch((error) => [error.status, error.message]),
    await client.files.create({ file: await toFile(new Blob(["{}"]), "a.jsonl"), purpose: "batch" }),
  ];
}

export async function callWithAiSdk(origin: string): Promise<unknown[]> {
  const provider = createOpenAI({ apiKey: "key", baseURL: `${origin}/v1` });
  const model = provider.chat("echo");
  const tools = {
    findSeat: tool({ inputSchema: z.object({ row: z.number() }), execute: async ({ row }) => `${row}C` }),
  };
  const toolOptions = { model, messages, tools, stopWhen: stepCountIs(2) };
  const generation = await generateText(toolOptions);
  const output = Output.object({ schema: z.object({ seat: z.string() }) });
  const streamed = streamText({ model, messages });
  return [
    [generation.text, generation.steps.map((step) => step.toolResults), generation.totalUsage.totalTokens],
    (await generateText({ model, prompt: '{"seat": "1A"}', output })).output,
    [await Array.fromAsync(streamed.textStream), await streamed.finishReason],
    await streamText(toolOptions).toUIMessageStreamResponse().text(),
    await streamText({ model, messages }).toTextStreamResponse().text(),
    await generateText({ model: provider.chat("absent"), messages }).catch(String),
  ];
}
