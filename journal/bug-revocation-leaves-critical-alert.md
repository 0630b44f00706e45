# The documented key revocation left a permanent critical alert

- **Found by:** an independent test of the clients; a regression from `bug-key-removal-procedure.md`.
- **Symptom:** The condition of `BlockrelayActionRequired` stayed true on a healthy node.
- **Cause:** The procedure keeps the key configured, so the `revoked_producer` warning remains.
- **Fix:** The alert excludes that kind. `producer-limits` enforces the revocation without the operator.
- **Cost:** A key that could be removed from `config.toml` causes no alert either; the status and the metric report it.
- **Test:** The case for a retired key in `packaging/monitoring/alerts_test.yml`.
