export function readNavigator(): unknown[] {
  return [navigator.userAgent, navigator.language, typeof Reflect.get(globalThis, "window")];
}

export function measureMarks(): unknown[] {
  performance.mark("start", { startTime: 5 });
  performance.mark("end", { startTime: 8 });
  const { name, entryType, startTime, duration } = performance.measure("span", "start", "end");
  performance.clearMarks("start");
  return [
    name,
    entryType,
    startTime,
    duration,
    performance.getEntriesByType("mark").map((mark) => mark.name),
  ];
}

export async function postMessages(): Promise<unknown[]> {
  const [{ port1, port2 }, messages, message] = [
    new MessageChannel(),
    [] as unknown[],
    { date: new Date(1) },
  ];
  port1.postMessage(message);
  message.date.setTime(2);
  port2.onmessage = ({ data }) => messages.push(data);
  port1.postMessage(2);
  const earlyCount = messages.length;
  await scheduler.wait(1);
  port2.close();
  port1.postMessage(3);
  await scheduler.wait(1);
  return [earlyCount, messages];
}

export async function holdMessagesForListener(): Promise<unknown[]> {
  const { port1, port2 } = new MessageChannel();
  const receiveMessage = (): Promise<unknown> =>
    new Promise((resolve) => port2.addEventListener("message", ({ data }) => resolve(data), { once: true }));
  port1.postMessage(1);
  await scheduler.wait(1);
  const [first, second] = [await receiveMessage(), receiveMessage()];
  port1.postMessage(2);
  return [first, await second];
}
