# Copies of a request starved its arriving response

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A read of 20 MB over a link of 1 MB/s timed out after 30 s, although it took 21 s without copies.
- **Cause:** An attempt was overdue by its age alone, so the responses of its copies shared the link with it.
- **Fix:** In all three clients, `attempt_timeout` counts from the last part of any attempt's response.
- **Test:** A test of a slowly arriving response in each client; the case `copies_starve_arriving_response`.
