# One failed link made a coordinator and a member look down

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** With the link between a coordinator and one member down, each alternated between down and active for as long as that lasted.
- **Cause:** The member elected itself, the other members stayed with the first coordinator, and each coordinator marked the other as down after each
  refutation.
- **Fix:** A member that reaches both, and every other node, takes over, and both step down. A site may have no such member, so a coordinator also asks two
  other sites to ping a coordinator of its own site before it marks that as down.
- **Cost:** The request `ForwardPing` is new in protocol version 5.
- **Test:** `failed_link_between_a_coordinator_and_a_member_leaves_both_active` in the fleet simulation's partial_partitions.rs, which catches
  `KeepCutOffCoordinator` and `SkipForwardedPings`.
