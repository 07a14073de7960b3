# Forwarded reads waited behind another client's write

- **Found by:** a model that tested shared instances and had not written them.
- **Symptom:** While a restarted step delayed one write, the reads of all clients of the same forwarding node timed out.
- **Cause:** 62eff903 compared client ids, and all requests of a forwarding node, or of the Worker, have one.
- **Fix:** The Worker's reads do not wait. The same exemption for a forwarding node let a read overtake its own connection's write, so it was undone: a delay is better than a wrong order. A full fix must forward the connection's id.
- **Test:** `read_does_not_wait_for_a_delayed_write_of_another_visitor`, and `forwarded_read_follows_the_delayed_write_of_its_connection`. The case of this name shows the rest.
