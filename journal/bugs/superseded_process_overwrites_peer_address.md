# A superseded process replaced its successor's address

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** The running replacement was listed as down, and its entities answered 503 through other nodes.
- **Cause:** Any incoming connection set its node's address and the route of acknowledgements.
- **Fix:** A process that is known to be superseded sets neither. If it is not known, connection attempts alternate between the published and the learned address.
- **Test:** `a_superseded_process_does_not_replace_the_address_of_its_node`; the case `superseded_process_overwrites_peer_address`.
