# The example's public API and page

The example had to show a whole application, start without npm or any setup, and stay the program that the benchmarks deploy.

| Question | Choice | Rejected |
|---|---|---|
| The key of user tokens | An entity generates it, and each of the Worker's isolates caches it. | A default secret in the source is unsafe once deployed. A required secret breaks the first start. |
| Ownership and retries | An itinerary's name is the token's user id and the client's booking id. It is booked once. | An owner column needs a check in each route. An idempotency key alone expires. |
| Sample flights | The first visit schedules them. | Seeding in `pindb dev` would add entities to every test and tutorial that starts the example. |
| Loading the Worker | `import()` in the default export | A static import, see below |

| `pindb_javascript_isolate_startup_bytes`, one run of each | Bytes |
|---|---|
| Before | 617,552 |
| With `import()`, including the new class | 625,464 |
| With a static import | 731,352 |

`holdSeat` is unchanged, so its time was not measured again.

The tests of bad input found two faults. `getByName` throws at once for a name that is too long, which gave 500 until the router checked the length. And since a step that throws
keeps its writes, `Itinerary.book` with an invalid leg left a booking that stayed `booking` for ever. It now checks all legs first.
