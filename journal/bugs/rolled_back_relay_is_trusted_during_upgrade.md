# A rolled-back relay voted as intact during an upgrade

- **Found by:** a model that reviewed earlier fixes and had not written them.
- **Symptom:** In a cluster of 0.3.0, an upgraded relay detected its rollback. As the third loss, it still dropped an acknowledged write.
- **Cause:** Below protocol version 3 the relay replaced `Copied` with `Restarted`.
- **Fix:** It answers `Lost`, which every version decodes and treats like `Copied`.
- **Test:** `a_snapshot_counts_as_the_third_loss_during_an_upgrade`.
