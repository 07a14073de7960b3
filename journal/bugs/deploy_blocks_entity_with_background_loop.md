# A constructor's `waitUntil` loop blocked its entity after a deploy

- **Found by:** a model that tested the entity runtime and had not written the code.
- **Symptom:** The entity answered nothing for 20 s after each deploy. Version 0.3.0 answered at once.
- **Cause:** Since the fix of `deploy_drops_running_websocket_handler`, deploys and moves waited for every `waitUntil` promise.
- **Fix:** They ignore those that the constructor passes, since the next instance starts that work again. A handler's endless loop cannot be told from
  finite work, so the changelog has its upgrade step. The first fix covered only the constructor's synchronous part, and missed a loop in its
  `blockConcurrencyWhile` callback. The check now uses the handler, so it covers all code that the constructor starts, timers included.
- **Test:** `deploy_does_not_wait_for_a_loop_that_the_constructor_starts`; the case `deploy_blocks_entity_with_background_loop`.
