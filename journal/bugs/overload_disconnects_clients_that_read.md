# An overloaded host disconnected clients that read every response

- **Found by:** a model that tested overload control and had not written it.
- **Symptom:** Beside a flood on 400 connections, all 30 light clients were closed as stalled, and their writes in progress got no response.
- **Cause:** On a slow loop each poll ended with new refusals that the node had not tried to write. The stall timer took them for output that the client did not read.
- **Fix:** A poll writes after it has started its requests. While the node is behind with reading or encoding, only a full socket counts as a stall. The same holds for an
  unanswered ping, and for the silence that ends a graceful closure.
- **Test:** `a_connection_that_waits_for_the_node_is_stalled_only_if_its_socket_is_full` in crates/api/src/http_server/connection.rs.
